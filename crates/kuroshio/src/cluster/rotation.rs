//! `kuroshio cluster rotate`.
//!
//! Every rotation writes new certificates and a new `spec.json` to the directory of each node. The operator copies
//! them and sends SIGHUP. A step that relies on the previous one first checks that every node has loaded it.

use anyhow::{Result, ensure};
use kuroshio_catalog::{TokenHash, Topology};
use kuroshio_client::ClusterFile;
use kuroshio_progress::{print_message, print_notice};

use super::session::Session;
use crate::admin_client::AdminClient;
use crate::founding::{
    ClientCertificates, Founding, generate_admin_token, generate_authority, generate_client_authority,
    get_node_directory,
};
use crate::rotating_secret::RotationStep;

#[derive(clap::Args)]
pub struct RotationArguments {
    /// Continue although these nodes are down. Give them the new files before they start.
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', global = true)]
    absent: Vec<String>,
    /// Continue although too few nodes answer. An earlier copy of the directory would make its retired secrets valid again.
    #[arg(long, global = true)]
    offline: bool,
    #[command(subcommand)]
    subject: Subject,
}

impl RotationArguments {
    pub fn is_finish(&self) -> bool {
        matches!(
            self.subject,
            Subject::Authority { step: RotationStep::Finish, .. }
                | Subject::AdminToken { step: RotationStep::Finish }
        )
    }
}

#[derive(clap::Subcommand)]
enum Subject {
    /// Issue new keys and certificates to every node, from the same authorities.
    Certificates,
    /// Replace the authorities for nodes and for clients, in three steps.
    Authority {
        step: RotationStep,
        /// With `prepare`: a further domain, address or network for which the clients' new authority is valid.
        #[arg(long = "permit-host", value_name = "HOST")]
        new_hosts: Vec<String>,
    },
    /// Replace the admin token, in three steps.
    AdminToken { step: RotationStep },
}

impl Subject {
    /// Changes the secrets, and returns whether the result is safe only after every node has loaded the last files.
    fn change_secrets(&self, founding: &mut Founding) -> Result<bool> {
        let (step, has_changed) = match *self {
            Self::Certificates => return Ok(false),
            Self::Authority { step, ref new_hosts } => {
                let mut new_hosts = new_hosts.clone();
                if let ClientCertificates::Generated { authority, shared_hosts, permitted_hosts } =
                    &mut founding.client_certificates
                {
                    authority.apply_step(step, || {
                        permitted_hosts.append(&mut new_hosts);
                        let topology = Topology::from_spec(&founding.spec);
                        let nodes = topology.nodes.values().map(|node| &node.spec);
                        generate_client_authority(nodes, [shared_hosts, permitted_hosts])
                    })?;
                    new_hosts.retain(|host| step != RotationStep::Prepare || !permitted_hosts.contains(host));
                }
                ensure!(
                    new_hosts.is_empty(),
                    "--permit-host is set, expected only in the first `prepare` of a generated authority"
                );
                (step, founding.peer_authority.apply_step(step, generate_authority)?)
            }
            Self::AdminToken { step } => {
                let retired_secret =
                    founding.admin_token.get_standby_secret().filter(|_| step == RotationStep::Finish);
                founding
                    .spec
                    .retired_admin_token_hashes
                    .get_or_insert_default()
                    .extend(retired_secret.map(TokenHash::from_token));
                (step, founding.admin_token.apply_step(step, generate_admin_token)?)
            }
        };
        Ok(has_changed && step != RotationStep::Prepare)
    }

    fn describe_next_step(&self) -> &'static str {
        use RotationStep::{Finish, Prepare, Switch};
        match self {
            Self::Authority { step: Prepare, .. } => {
                "Give clients the new cluster.json or client-authority.crt, then run `rotate authority switch`."
            }
            Self::Authority { step: Switch, .. } => "Then run `rotate authority finish`.",
            Self::AdminToken { step: Prepare } => "Then run `rotate admin-token switch`.",
            Self::AdminToken { step: Switch } => {
                "cluster.json has the new token. Give it to its users, then run `rotate admin-token finish`."
            }
            Self::Certificates | Self::Authority { step: Finish, .. } | Self::AdminToken { step: Finish } => {
                "A node accepts the old secret until it has reloaded. The rotation is complete once `cluster confirm` succeeds."
            }
        }
    }
}

/// Calls each node as the clients of `cluster` do, and compares its credentials with those of the latest step.
pub async fn verify_nodes(session: &Session, cluster: &ClusterFile, absent_names: &[String]) -> Result<()> {
    let Session { founding, directory, .. } = session;
    ensure!(
        !founding.has_unwritten_files,
        "the latest `rotate` command was interrupted; repeat it, and distribute its files"
    );
    let mut causes = Vec::new();
    for node in AdminClient::new(cluster, directory)?.fetch_cluster_status().await.nodes {
        match (node.status, node.error) {
            (Some(_), _) if !get_node_directory(directory, &node.name).exists() => {
                causes.push(format!(
                    "{}: --directory lacks nodes/{0}; restore it, or run `rotate certificates`",
                    node.name
                ));
            }
            (Some(status), _)
                if !founding.is_digest_current(directory, &node.name, &status.credentials_digest)? =>
            {
                causes.push(format!("{}: it has not loaded the files in nodes/{0}", node.name));
            }
            (_, Some(error)) if !absent_names.contains(&node.name) => {
                causes.push(format!("{}: {error}", node.name))
            }
            _ => {}
        }
    }
    ensure!(
        causes.is_empty(),
        "the latest step of the rotation has not reached every node:\n  {}",
        causes.join("\n  ")
    );
    Ok(())
}

pub fn warn_of_unfinished_rotations(founding: &Founding) {
    for (subject, secret) in [("authority", &founding.peer_authority), ("admin-token", &founding.admin_token)]
    {
        if secret.get_standby_secret().is_some() {
            print_notice!(
                "warning: the old {subject} is still valid, until `cluster rotate {subject} finish`"
            );
        }
    }
}

/// `is_verified` states whether a majority of the nodes has shown that the directory has the current secrets.
pub async fn rotate_secrets(
    session: &mut Session,
    arguments: &RotationArguments,
    is_verified: bool,
) -> Result<()> {
    let refresh_result = session.refresh_topology().await;
    ensure!(
        is_verified || refresh_result.is_ok() || arguments.offline,
        "no node answers for the catalog or a majority, so --directory {} may be a copy from before a rotation, whose \
         files would make retired secrets valid again; start more nodes, or pass --offline if it is the latest copy",
        session.directory.display()
    );
    let mut founding = session.founding.clone();
    if arguments.subject.change_secrets(&mut founding)? {
        refresh_result?;
        verify_nodes(session, &session.merge_cluster_file(&founding)?, &arguments.absent).await?;
    } else if let Err(error) = refresh_result {
        // Expired certificates are replaced without the cluster. The next step and `confirm` name any node that was missed.
        print_notice!("warning: writing files only for the nodes that this directory lists: {error:#}");
    }
    founding.earlier_secret_hashes.insert(session.founding.hash_secrets()?);
    founding.has_unwritten_files = true;
    session.founding = founding;
    // A secret is saved before any node can get it. Repeating an interrupted step writes the remaining files.
    session.save_files()?;
    for node in Topology::from_spec(&session.founding.spec).nodes.values() {
        session.founding.write_node_files(&session.directory, &node.spec)?;
    }
    session.founding.has_unwritten_files = false;
    session.save_files()?;
    print_message!(
        "Copy *.crt, *.key and spec.json from {}/nodes/NAME to each machine, and send its node SIGHUP.\n{}",
        session.directory.display(),
        arguments.subject.describe_next_step()
    );
    Ok(())
}
