//! Real nginx and HAProxy processes with their default settings.

use std::net::TcpListener;
use std::sync::Once;

use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::Runtime;
use crate::common::{reserve_base_port, resolve_repository_path, wait_until};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BalancerKind {
    NginxHttp10,
    NginxHttp11,
    NginxGrpc,
    HaproxyHttp1,
    HaproxyHttp2,
    HaproxyTcp,
}

impl BalancerKind {
    pub const ALL: [Self; 6] = [
        Self::NginxHttp10,
        Self::NginxHttp11,
        Self::NginxGrpc,
        Self::HaproxyHttp1,
        Self::HaproxyHttp2,
        Self::HaproxyTcp,
    ];
}

/// A running load balancer. Dropping it kills the process.
pub struct LoadBalancer {
    pub kind: BalancerKind,
    /// For HTTP/1.1 and for HTTP/2. Before version 1.25, nginx cannot serve both on one port without TLS.
    ports: [u16; 2],
    _process: Child,
    _directory: TempDir,
    _port_reservation: TcpListener,
}

/// Returns the command line and the content of the file `config` in its working directory.
fn configure_nginx([http1_port, http2_port]: [u16; 2], directives: &str) -> (&'static str, String) {
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|module| format!("{module}_temp_path {module};"))
        .concat();
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log stderr emerg; events {{}}
         http {{
             access_log off; {temporary_paths}
             server {{
                 listen 127.0.0.1:{http1_port}; listen 127.0.0.1:{http2_port} http2;
                 location / {{ {directives} }}
             }}
         }}"
    );
    ("nginx -p . -e stderr -c config", config)
}

/// Returns the same as [`configure_nginx`].
fn configure_haproxy([http1_port, http2_port]: [u16; 2], mode: &str, server: &str) -> (&'static str, String) {
    let config = format!(
        "listen kv
             mode {mode}
             timeout connect 1m
             timeout client 1m
             timeout server 1m
             bind 127.0.0.1:{http1_port},127.0.0.1:{http2_port}
             server node {server}\n"
    );
    ("haproxy -n 400 -f config", config)
}

impl LoadBalancer {
    pub async fn start(kind: BalancerKind, upstream_url: &str) -> Self {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(|| {
            let script_path = resolve_repository_path("scripts/install-load-balancers.sh");
            let status = std::process::Command::new(&script_path).status().unwrap();
            assert!(status.success(), "{} failed", script_path.display());
        });
        let (base_port, port_reservation) = reserve_base_port();
        let ports = [base_port, base_port + 1];
        let address = upstream_url.trim_start_matches("http://");
        let (command_line, config) = match kind {
            BalancerKind::NginxHttp10 => configure_nginx(ports, &format!("proxy_pass {upstream_url};")),
            BalancerKind::NginxHttp11 => {
                configure_nginx(ports, &format!("proxy_pass {upstream_url}; proxy_http_version 1.1;"))
            }
            BalancerKind::NginxGrpc => configure_nginx(ports, &format!("grpc_pass {address};")),
            BalancerKind::HaproxyHttp1 => configure_haproxy(ports, "http", address),
            BalancerKind::HaproxyHttp2 => configure_haproxy(ports, "http", &format!("{address} proto h2")),
            BalancerKind::HaproxyTcp => configure_haproxy(ports, "tcp", address),
        };
        let directory = TempDir::new().unwrap();
        std::fs::write(directory.path().join("config"), config).unwrap();
        let mut words = command_line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command
            .args(words)
            .current_dir(&directory)
            .env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
        let mut process = command.kill_on_drop(true).spawn().unwrap();
        for port in ports {
            wait_until("the load balancer listens", async || {
                assert_eq!(process.try_wait().unwrap(), None, "`{command_line}` ended");
                TcpStream::connect(("127.0.0.1", port)).await.is_ok()
            })
            .await;
        }
        Self { kind, ports, _process: process, _directory: directory, _port_reservation: port_reservation }
    }

    pub fn get_url(&self, runtime: Runtime) -> String {
        format!("http://127.0.0.1:{}", self.ports[usize::from(matches!(runtime, Runtime::Deno))])
    }
}
