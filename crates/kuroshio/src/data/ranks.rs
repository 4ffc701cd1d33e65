//! `kuroshio ranks`.

use std::process::ExitCode;

use anyhow::Result;
use kuroshio_client::{Key, Member, RankRead, RankSelector, ReadRequest};
use kuroshio_json::parse_json;

use super::connection::CommonArguments;
use super::output::{format_text, print_lines, print_table};
use super::read::{ABSENT_EXIT_CODE, parse_key};

#[derive(clap::Args)]
pub struct RanksArguments {
    database: String,
    /// The ranked set, as a JSON array.
    #[arg(value_parser = parse_key)]
    prefix: Key,
    /// One key part in JSON, such as '"ann"' or 42. Without it, the list begins at --start-rank.
    #[arg(value_parser = parse_member, allow_negative_numbers = true)]
    member: Option<Member>,
    /// The ranks to list on each side of MEMBER.
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "member")]
    around: u32,
    /// The first rank to list.
    #[arg(long, value_name = "RANK", default_value_t = 1, conflicts_with = "member")]
    start_rank: u64,
    /// The most members to list.
    #[arg(long, value_name = "COUNT", default_value_t = 100, conflicts_with = "member")]
    limit: u32,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_member(text: &str) -> Result<Member, String> {
    parse_json(text.as_bytes()).map_err(|error| format!(r#"{error}; a member is written as '"ann"' or 42"#))
}

pub async fn run_ranks(arguments: RanksArguments) -> Result<ExitCode> {
    let RanksArguments { database, prefix, member, around, start_rank, limit, common } = arguments;
    let selector = match member {
        Some(member) => RankSelector::Member { member, around: Some(around) },
        None => RankSelector::Ranks { start_rank, limit },
    };
    let request = ReadRequest { ranks: vec![RankRead { prefix, selector }], ..ReadRequest::default() };
    let result = common.connect_client().await?.get_database(database).read(request).await?.ranks.remove(0);
    if common.json {
        print_lines([format_text(&result)])?;
    } else {
        let rows = result.members.iter().flatten().map(|(member, standing)| {
            vec![standing.rank.to_string(), standing.score.to_string(), format_text(member)]
        });
        print_table([["RANK", "SCORE", "MEMBER"].map(String::from).into()].into_iter().chain(rows))?;
    }
    Ok(if result.members.is_none() { ABSENT_EXIT_CODE.into() } else { ExitCode::SUCCESS })
}
