//! A Deno or Node.js process that runs commands through a client library. The scripts are in `clients/`.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use kuroshio_client::ClusterFile;
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::VerifyArguments;

const SCRIPTS: [(&str, &str); 3] = [
    ("protocol.mjs", include_str!("../clients/protocol.mjs")),
    ("sdk.mjs", include_str!("../clients/sdk.mjs")),
    ("stock.mjs", include_str!("../clients/stock.mjs")),
];
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The result of a command, or the text of its exception.
pub(crate) type Reply = Result<Json, String>;
type ReplySenders = Mutex<HashMap<u64, UnboundedSender<Reply>>>;

/// The client library of a process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Library {
    Deno,
    DenoKvPackage,
    TypeScriptSdk,
}

impl Library {
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Deno => "Deno",
            Self::DenoKvPackage => "@deno/kv",
            Self::TypeScriptSdk => "TypeScript SDK",
        }
    }
}

/// A running process. Dropping it kills the process.
pub(crate) struct ClientProcess {
    pub(crate) library: Library,
    commands: UnboundedSender<Json>,
    /// The task that reads the process's output owns these, so they close when the process ends.
    reply_senders: Weak<ReplySenders>,
    next_id: AtomicU64,
    log_path: PathBuf,
    _child: Child,
}

/// The replies to one command. Dropping it aborts the command if that is a stream.
pub(crate) struct Replies<'a> {
    id: u64,
    process: &'a ClientProcess,
    receiver: UnboundedReceiver<Reply>,
}

impl ClientProcess {
    /// Starts a process for each library that `arguments` names.
    pub(crate) async fn start_processes(
        arguments: &VerifyArguments,
        file: &ClusterFile,
        directory: &Path,
    ) -> Result<Vec<Self>> {
        let mut processes = Vec::new();
        for (library, flag, path) in [
            (Library::Deno, "--deno", &arguments.deno),
            (Library::DenoKvPackage, "--deno-kv-package", &arguments.deno_kv_package),
            (Library::TypeScriptSdk, "--typescript-sdk", &arguments.typescript_sdk),
        ] {
            let Some(path) = path else { continue };
            let process = Self::start_process(library, path, file, &directory.join(&flag[2..])).await;
            processes.push(
                process.with_context(|| format!("cannot start the client of {flag} {}", path.display()))?,
            );
        }
        Ok(processes)
    }

    async fn start_process(
        library: Library,
        path: &Path,
        file: &ClusterFile,
        directory: &Path,
    ) -> Result<Self> {
        let mut command = prepare_command(library, path, file, directory)?;
        let log_path = directory.join("client.log");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log_path)?);
        // Ctrl-C must not reach the process, whose calls in flight belong to the histories.
        let child = command.process_group(0).kill_on_drop(true).spawn();
        let mut child = child.with_context(|| format!("cannot run {:?}", command.as_std().get_program()))?;
        let mut input = child.stdin.take().expect("stdin is piped");
        let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        let (commands, mut command_receiver) = unbounded_channel();
        tokio::spawn(async move {
            while let Some(command) = command_receiver.recv().await {
                input.write_all(format!("{command}\n").as_bytes()).await?;
            }
            anyhow::Ok(())
        });
        let senders = Arc::<ReplySenders>::default();
        let reply_senders = Arc::downgrade(&senders);
        tokio::spawn(async move {
            while let Some(line) = lines.next_line().await? {
                let mut reply: Json = serde_json::from_str(&line)?;
                if let Some(sender) = senders.lock().get(&reply["id"].as_u64().context("a reply has no id")?)
                {
                    let exception = reply["exception"].as_str().map(str::to_owned);
                    sender.send(exception.map_or(Ok(reply["result"].take()), Err)).ok();
                }
            }
            anyhow::Ok(())
        });
        let process =
            Self { library, commands, reply_senders, next_id: AtomicU64::new(0), log_path, _child: child };
        let ping = process.run_command("ping", "", json!({}), START_TIMEOUT).await?;
        ping.map_err(anyhow::Error::msg).map(|_| process)
    }

    /// Starts `method` on `database`. `parameters` is an object.
    pub(crate) fn send_command(&self, method: &str, database: &str, mut parameters: Json) -> Replies<'_> {
        let (id, (sender, receiver)) = (self.next_id.fetch_add(1, Relaxed), unbounded_channel());
        if let Some(senders) = self.reply_senders.upgrade() {
            senders.lock().insert(id, sender);
        }
        parameters["database"] = database.into();
        self.commands.send(json!({"id": id, "method": method, "parameters": parameters})).ok();
        Replies { id, process: self, receiver }
    }

    /// Returns the first reply to a command, or an exception after `timeout`.
    pub(crate) async fn run_command(
        &self,
        method: &str,
        database: &str,
        parameters: Json,
        timeout: Duration,
    ) -> Result<Reply> {
        let mut replies = self.send_command(method, database, parameters);
        let reply = tokio::time::timeout(timeout, replies.receive_reply()).await;
        reply.unwrap_or_else(|_| Ok(Err(format!("no reply within {timeout:?}"))))
    }
}

impl Replies<'_> {
    /// Fails if the process has ended.
    pub(crate) async fn receive_reply(&mut self) -> Result<Reply> {
        let Some(reply) = self.receiver.recv().await else {
            let log = std::fs::read_to_string(&self.process.log_path)?;
            bail!(
                "the {} process ended or wrote a malformed reply: {}",
                self.process.library.get_name(),
                log.trim()
            );
        };
        Ok(reply)
    }
}

impl Drop for Replies<'_> {
    fn drop(&mut self) {
        if let Some(senders) = self.process.reply_senders.upgrade() {
            senders.lock().remove(&self.id);
        }
        self.process.commands.send(json!({"id": self.id, "method": "abort"})).ok();
    }
}

/// Writes the scripts to `directory`. `path` is Deno's program, or the directory of a package.
fn prepare_command(library: Library, path: &Path, file: &ClusterFile, directory: &Path) -> Result<Command> {
    std::fs::create_dir_all(directory)?;
    for (name, source) in SCRIPTS {
        std::fs::write(directory.join(name), source)?;
    }
    let nodes: Vec<_> =
        file.nodes.iter().map(|node| json!({"url": node.url, "region": node.region})).collect();
    let mut config = json!({"nodes": nodes, "token": file.admin_token});
    if file.allow_plaintext {
        config["sdkOptions"] = json!({"allowPlaintext": true});
    }
    let mut command = Command::new(if library == Library::Deno { path } else { Path::new("node") });
    if library == Library::Deno {
        command.args(["run", "--unstable-kv", "--allow-net", "--allow-env", "--no-config"]);
        // Deno logs every re-send unless `DENO_LOG` is off.
        command
            .env("DENO_DIR", directory.join("cache"))
            .envs([("DENO_NO_UPDATE_CHECK", "1"), ("DENO_LOG", "off")]);
    } else {
        config["packageDirectory"] = serde_json::to_value(path.canonicalize()?)?;
    }
    command.arg(directory.join(if library == Library::TypeScriptSdk { "sdk.mjs" } else { "stock.mjs" }));
    command.env("KUROSHIO_VERIFY_CONFIG", config.to_string());
    command.envs([("DENO_KV_ACCESS_TOKEN", file.admin_token.as_str()), ("NO_PROXY", "*")]);
    if let Some(authority_pem) = &file.authority_pem {
        let authority_path = directory.join("authority.pem");
        std::fs::write(&authority_path, authority_pem)?;
        command.env("DENO_CERT", &authority_path).env("NODE_EXTRA_CA_CERTS", &authority_path);
    }
    Ok(command)
}
