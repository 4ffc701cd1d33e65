//! `kuroshio token`: the administration of tokens, which requires the admin token.

use anyhow::{Context, Result, ensure};
use kuroshio_client::{Access, IssuedToken, TokenDefinition, TokenRecord};
use serde_json::json;

use super::connection::CommonArguments;
use super::output::{Record, print_record, print_records};

const ACCESS_NAMES: [(&str, Access); 4] = [
    ("monitor", Access::Monitor),
    ("read", Access::Read),
    ("write", Access::Write),
    ("admin", Access::Admin),
];

#[derive(clap::Args)]
pub struct TokenArguments {
    #[command(subcommand)]
    command: TokenCommand,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Subcommand)]
enum TokenCommand {
    /// Issue a token, and print its only copy.
    Create {
        /// A database name, or a prefix that ends in `*`. Repeat the flag for several.
        #[arg(long = "database", value_name = "NAME", required = true)]
        databases: Vec<String>,
        /// The highest level of access.
        #[arg(long, value_name = "monitor|read|write|admin", value_parser = parse_access)]
        access: Access,
        /// Free text for operators.
        #[arg(long, default_value = "")]
        description: String,
        /// The Unix time in milliseconds from which the token is invalid.
        #[arg(long, value_name = "MS")]
        expires_at_ms: Option<u64>,
    },
    /// List the tokens, without their secrets.
    List,
    /// Replace the secret of a token. The old secret becomes invalid. Fails unless every shard confirms that.
    Rotate { id: String },
    /// Invalidate a token. Fails unless every shard confirms that, and can then be repeated.
    Revoke { id: String },
    /// Verify that every shard has all earlier rotations and revocations.
    Confirm,
}

fn parse_access(text: &str) -> Result<Access, &'static str> {
    let entry = ACCESS_NAMES.into_iter().find(|(name, _)| *name == text);
    entry.map(|(_, access)| access).ok_or("expected monitor, read, write or admin")
}

fn convert_record(TokenRecord { id, definition, issued_at_ms, expires_at_ms }: TokenRecord) -> Record {
    let access_name = ACCESS_NAMES.into_iter().find(|(_, access)| *access == definition.access);
    vec![
        ("id", json!(id)),
        ("databases", json!(definition.databases)),
        ("access", json!(access_name.map(|(name, _)| name))),
        ("issued_at_ms", json!(issued_at_ms)),
        ("expires_at_ms", json!(expires_at_ms)),
        ("description", json!(definition.description)),
    ]
}

fn convert_issued_token(IssuedToken { token, record, .. }: IssuedToken) -> Record {
    [convert_record(record), vec![("token", json!(token))]].concat()
}

/// Prints the only copy of a secret, or the result of a confirmation. Unlike for other output, a broken pipe is a failure.
fn print_required_record(record: &Record, is_json: bool) -> Result<()> {
    print_record(record, is_json).map_err(|error| anyhow::anyhow!("{error:#}"))
}

pub async fn run_token(TokenArguments { command, common }: TokenArguments) -> Result<()> {
    let client = common.connect_client().await?;
    let describe_absence = |id: &str| format!("no token has the id {id:?}");
    let (mut record, unconfirmed_nodes) = match command {
        TokenCommand::Create { databases, access, description, expires_at_ms } => {
            let definition = TokenDefinition { databases, access, description };
            let issued = client.create_expiring_token(definition, expires_at_ms).await?;
            return print_required_record(&convert_issued_token(issued), common.json);
        }
        TokenCommand::List => {
            let records: Vec<_> = client.list_tokens().await?.into_iter().map(convert_record).collect();
            let fields = ["id", "databases", "access", "issued_at_ms", "expires_at_ms", "description"];
            return print_records(&records, &fields, common.json);
        }
        TokenCommand::Rotate { id } => {
            let issued = client.rotate_token(&id).await?.with_context(|| describe_absence(&id))?;
            (convert_issued_token(issued.clone()), issued.unconfirmed_nodes)
        }
        TokenCommand::Revoke { id } => {
            let nodes = client.request_revocation(&id).await?.with_context(|| describe_absence(&id))?;
            (vec![("id", json!(id)), ("revoked", json!(nodes.is_empty()))], nodes)
        }
        TokenCommand::Confirm => (Vec::new(), client.confirm_tokens().await?),
    };
    record.push(("unconfirmed_nodes", json!(unconfirmed_nodes)));
    print_required_record(&record, common.json)?;
    ensure!(
        unconfirmed_nodes.is_empty(),
        "shards of these nodes have not confirmed, and may still accept a revoked or replaced token: {}; run \
         `kuroshio token confirm` once they are reachable",
        unconfirmed_nodes.join(", ")
    );
    Ok(())
}
