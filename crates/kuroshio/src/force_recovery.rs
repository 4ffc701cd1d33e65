//! `kuroshio force-recovery`: the operator's override of the restart rule (`docs/operating/runbook.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::{ForcedRecovery, MissingEvidence, NodeAnswer, OVERRIDE_LIFETIME, ReplicaReport};
use kuroshio_progress::print_message;
use kuroshio_proto::{ShardId, TERMS_PER_ACCEPTED_LOSS};

use crate::admin_client::{AdminClient, block_on, load_cluster_file, require_no_refusal};

/// The time without a further shard's election after which the command fails.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The interval at which a node that still waits gets the override again. Each one restarts its recovery rounds.
const RESEND_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than the second for which a node reuses the result of a survey.
const SURVEY_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct ForceRecoveryArguments {
    /// The cluster file that `init` or `dev` wrote. A node without a quorum also needs its nodes/NAME/node.key beside it.
    #[arg(long, value_name = "FILE", env = "KUROSHIO_CLUSTER", default_value = ".kuroshio/cluster.json")]
    cluster: PathBuf,
    /// The nodes for which replicas stop waiting.
    #[arg(
        long,
        value_name = "NODE,...",
        value_delimiter = ',',
        required_unless_present_any = ["confirm_current_disks", "accept_data_loss"]
    )]
    absent: Vec<String>,
    /// State that no waiting node runs on an old copy of its disk. Without it, nothing changes.
    #[arg(long)]
    confirm_current_disks: bool,
    /// Continue from the running nodes although their disks are old, or they are no majority. Acknowledged commits may be lost.
    #[arg(long)]
    accept_data_loss: bool,
}

fn is_voter(replica: &ReplicaReport) -> bool {
    !["joining", "learner", "removing"].contains(&replica.role.as_str())
}

fn has_majority(replica: &ReplicaReport, is_present: impl Fn(&String) -> bool) -> bool {
    2 * replica.voters.iter().filter(|name| is_present(name)).count() > replica.voters.len()
}

fn iter_replicas(answer: &NodeAnswer) -> impl Iterator<Item = &ReplicaReport> {
    answer.status.iter().flat_map(|status| &status.replicas)
}

/// Returns whether a replica of the node needs an answer or a vote from the node `name`.
fn depends_on_node(answer: &NodeAnswer, name: &String) -> bool {
    iter_replicas(answer).any(|replica| replica.waiting_for.contains(name) || replica.voters.contains(name))
}

/// Returns whether the node `name` has given its status. A replica lists a node that it does not know by its id.
fn has_answered(answers: &[NodeAnswer], name: &String) -> bool {
    answers
        .iter()
        .any(|answer| answer.status.as_ref().is_some_and(|status| answer.name == *name || status.id == *name))
}

/// Returns whether the node may have a connection to the node `name`. Its status omits most links to other regions.
fn may_reach_node(answer: &NodeAnswer, name: &String) -> bool {
    let link = answer.status.iter().flat_map(|status| &status.links).find(|link| link.peer == *name);
    link.map_or_else(|| depends_on_node(answer, name), |link| link.is_connected)
}

fn find_replica<'a>(answers: &'a [NodeAnswer], name: &str, shard: &str) -> Option<&'a ReplicaReport> {
    iter_replicas(answers.iter().find(|answer| answer.name == name)?).find(|replica| replica.shard == shard)
}

/// Returns whether `replica` lists the running node `name` as a voter.
fn lists_voter(answers: &[NodeAnswer], replica: &ReplicaReport, name: &String) -> bool {
    let mut statuses = answers.iter().filter(|answer| answer.name == *name).flat_map(|answer| &answer.status);
    replica.voters.contains(name) || statuses.any(|status| replica.voters.contains(&status.id))
}

/// Returns whether the override of the node `name` may accept a loss in `shard`, or `None` if it must get no override.
///
/// A replica asks only the voters that it knows. One that does not know `survivor` could continue beside it.
fn may_accept_loss(answers: &[NodeAnswer], shard: &str, name: &String, survivor: &String) -> Option<bool> {
    let replica = find_replica(answers, name, shard)?;
    let knows_survivor = lists_voter(answers, replica, survivor);
    // With an override alone, one of more than two voters only regains its vote. So does one of two that has
    // `survivor` as a learner, because it asks that learner and finds the newer log.
    let cannot_continue_alone = replica.voters.len() > 2 || replica.learners.contains(survivor);
    (knows_survivor
        || (cannot_continue_alone && lists_voter(answers, find_replica(answers, survivor, shard)?, name)))
    .then_some(knows_survivor)
}

/// What the nodes' statuses show about the shards.
#[derive(Default)]
struct Diagnosis {
    /// The shards with a leader that needs no absent node.
    led_shards: BTreeSet<String>,
    /// The shards of which every voter that is not absent is known to lack commits, also if they have a leader.
    outdated_shards: BTreeSet<String>,
    /// The voters that are not absent, gave no status, and may have commits that all other voters of a shard lack.
    unanswered_voters: BTreeSet<String>,
    /// By shard, the name of its leader, or else of the running voter with the newest log.
    survivors: BTreeMap<String, String>,
    /// The shards in which a restarted voter waits, and lacks the remote watermark that another region keeps.
    unverified_shards: BTreeSet<String>,
    /// By each shard that has no running voter, the name of the node with its newest log.
    voterless_shards: BTreeMap<String, String>,
    /// By the name of a node, the shards in which it waits.
    waiting_shards: BTreeMap<String, Vec<String>>,
}

impl Diagnosis {
    fn new(answers: &[NodeAnswer], absent: &[String]) -> Self {
        let running_names: BTreeSet<_> =
            answers.iter().filter(|answer| answer.status.is_some()).map(|answer| &answer.name).collect();
        let mut shards: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for answer in answers {
            for replica in iter_replicas(answer) {
                shards.entry(&replica.shard).or_default().insert(&answer.name, replica);
            }
        }
        // Such a node may run and have every commit, although this command cannot reach it.
        let is_unanswered = |name: &String| !absent.contains(name) && !has_answered(answers, name);
        let mut diagnosis = Self::default();
        for (shard, replicas) in shards {
            let voters: Vec<_> = replicas.values().filter(|replica| is_voter(replica)).collect();
            let is_leader = |voter: &ReplicaReport| {
                voter.role == "leader" && has_majority(voter, |name| !absent.contains(name))
            };
            let follows_unanswered_leader = |voter: &ReplicaReport| {
                voter.is_ready
                    && voter.leader.as_ref().is_some_and(is_unanswered)
                    && has_majority(voter, |name| !absent.contains(name))
            };
            let has_lost_commits = voters.iter().any(|voter| is_leader(voter) && voter.lacks_commits);
            let is_led = !has_lost_commits
                && voters.iter().any(|voter| is_leader(voter) || follows_unanswered_leader(voter));
            // A restarted learner has the same role as a restarted voter.
            let survivor = replicas.iter().max_by_key(|(name, replica)| {
                (
                    is_leader(replica),
                    is_voter(replica) && lists_voter(answers, replica, name),
                    replica.last_entry,
                )
            });
            diagnosis.survivors.extend(survivor.map(|(&name, _)| (shard.clone(), name.clone())));
            let lacks_commits = !voters.is_empty()
                && voters.iter().all(|voter| voter.lacks_commits && voter.leader.is_none());
            let unanswered_voters: Vec<_> =
                voters.iter().flat_map(|voter| &voter.voters).filter(|name| is_unanswered(name)).collect();
            let is_outdated = has_lost_commits || (lacks_commits && unanswered_voters.is_empty());
            if lacks_commits {
                diagnosis.unanswered_voters.extend(unanswered_voters.into_iter().cloned());
            }
            let may_vote = |name: &String| match replicas.get(name) {
                Some(replica) => is_voter(replica),
                None => !running_names.contains(name) && !absent.contains(name),
            };
            let may_have_voter = |replica: &&ReplicaReport| {
                let is_silent =
                    |name| is_unanswered(name) && answers.iter().any(|answer| answer.name == *name);
                !replica.lacks_vote || replica.leader.is_some() || replica.voters.iter().any(is_silent)
            };
            let newest_replica = replicas.iter().max_by_key(|(_, replica)| replica.last_entry);
            if let Some((&name, _)) = newest_replica
                && !replicas.values().any(may_have_voter)
            {
                diagnosis.voterless_shards.insert(shard.clone(), name.clone());
            }
            for (&name, replica) in &replicas {
                if is_outdated
                    || diagnosis.voterless_shards.get(shard) == Some(name)
                    || matches!(
                        replica.missing_evidence,
                        Some(MissingEvidence::RemoteWatermark | MissingEvidence::Confirmation)
                    )
                    || replica.waiting_for.iter().any(|name| absent.contains(name))
                    || (!is_led && !replica.voters.is_empty() && !has_majority(replica, may_vote))
                {
                    diagnosis.waiting_shards.entry(name.clone()).or_default().push(shard.clone());
                    let is_unverified = replica.lacks_remote_watermark && !replica.lacks_vote;
                    diagnosis.unverified_shards.extend(is_unverified.then(|| shard.clone()));
                }
            }
            diagnosis.led_shards.extend(is_led.then(|| shard.clone()));
            diagnosis.outdated_shards.extend(is_outdated.then(|| shard.clone()));
        }
        diagnosis
    }
}

/// Returns, by the name of a node, the shards in which it waits but must get no override.
fn list_former_members(answers: &[NodeAnswer], absent: &[String]) -> BTreeMap<String, Vec<String>> {
    let Diagnosis { mut waiting_shards, survivors, .. } = Diagnosis::new(answers, absent);
    waiting_shards.retain(|name, shards| {
        shards.retain(|shard| may_accept_loss(answers, shard, name, &survivors[shard]).is_none());
        !shards.is_empty()
    });
    waiting_shards
}

/// Tells whether the `absent` nodes may be erased. Their disks may also hold shards that the override has not resumed.
fn describe_absent_disks(answers: &[NodeAnswer], absent: &[String]) -> String {
    let statuses = answers.iter().flat_map(|answer| &answer.status);
    let mut shards: BTreeSet<_> =
        statuses.flat_map(|status| status.cluster_shards.values().flatten().cloned()).collect();
    let is_list_known = !shards.is_empty();
    shards.extend(answers.iter().flat_map(iter_replicas).map(|replica| replica.shard.clone()));
    let (names, led_shards) = (absent.join(", "), Diagnosis::new(answers, absent).led_shards);
    let shards = match Vec::from_iter(&shards - &led_shards).join(", ") {
        _ if !is_list_known => "that no running node lists".into(),
        shards if shards.is_empty() => return format!("Every shard has a leader without {names}."),
        shards => shards,
    };
    format!(
        "Do not erase {names}: they may hold the only copy of shards {shards}. Start them on their disks, and erase \
         none until `kuroshio status` shows a leader for every shard."
    )
}

/// Names the nodes that may go on committing under routes that the catalog loses, if the override includes the catalog.
fn describe_lost_routes(answers: &[NodeAnswer], absent: &[String]) -> Option<String> {
    let waiting_shards = Diagnosis::new(answers, absent).waiting_shards;
    waiting_shards.values().flatten().find(|&shard| *shard == ShardId::CATALOG.to_string())?;
    let names: Vec<_> =
        answers.iter().filter(|answer| answer.status.is_none()).map(|answer| &*answer.name).collect();
    (!names.is_empty()).then(|| {
        format!(
            "The catalog may lose moves that {} still follow, so that both shards of a move could commit. \
             Keep clients from each of these nodes until `kuroshio cluster confirm` no longer names it.",
            names.join(", ")
        )
    })
}

fn describe_unverified_shards(shards: &BTreeSet<String>) -> String {
    format!(
        "The other regions that keep the remote watermarks of shards {} do not answer, so an image of a machine would go \
         undetected. Start or reconnect those regions, or add --accept-data-loss",
        Vec::from_iter(shards.clone()).join(", ")
    )
}

/// Sends `request` to `node`, with a proof if the directory of the cluster file has the node's key.
async fn send_override(
    client: &AdminClient<'_>,
    (node, answer): (&ClusterNode, &NodeAnswer),
    request: ForcedRecovery,
) -> Result<()> {
    let Some(key) = client.load_proof_key(&node.name)? else {
        return client.force_recovery(node, &request, None).await.with_context(|| {
            format!(
                "the override of node {:?} had no proof, which it needs while it reaches no quorum; copy its key to {}",
                node.name,
                client.get_key_path(&node.name).display()
            )
        });
    };
    let proof_inputs = answer.status.as_ref().map(|status| (&key, &*status.override_nonce));
    client.force_recovery(node, &request, proof_inputs).await
}

/// Sends the override to the waiting nodes until their shards have leaders. A replica may begin to wait, or name a further
/// absent node, only after the first override. Only `lost_shards` may continue without a voter. Returns the last answers.
async fn resume_shards(
    arguments: &ForceRecoveryArguments,
    cluster: &ClusterFile,
    client: &AdminClient<'_>,
    mut answers: Vec<NodeAnswer>,
    lost_shards: &BTreeSet<String>,
) -> Result<Vec<NodeAnswer>> {
    let mut overrides: BTreeMap<&String, (Vec<String>, Option<Instant>)> = BTreeMap::new();
    let (mut leaderless_shards, mut resumed_shards) = (BTreeSet::new(), BTreeSet::new());
    let mut progress_time = Instant::now();
    let mut survivors = BTreeMap::new();
    loop {
        let diagnosis = Diagnosis::new(&answers, &arguments.absent);
        // The first choice stays, because that replica may have continued already.
        survivors = diagnosis.survivors.into_iter().chain(survivors).collect();
        let mut requests = Vec::new();
        for (node, answer) in cluster.nodes.iter().zip(&answers) {
            let Some(shards) = diagnosis.waiting_shards.get(&node.name) else { continue };
            leaderless_shards.extend(shards.iter().cloned());
            let (sent_names, sent_time) = overrides.entry(&node.name).or_default();
            // A node with an old disk refuses the names of later nodes.
            let mut names = arguments.absent.clone();
            names.retain(|name| sent_names.contains(name) || depends_on_node(answer, name));
            if names != *sent_names || sent_time.is_none_or(|time| time.elapsed() >= RESEND_INTERVAL) {
                // By `accept_data_loss` and `replace_voters`.
                let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
                for ReplicaReport { shard, .. } in iter_replicas(answer) {
                    if let Some(name) = diagnosis.voterless_shards.get(shard) {
                        if *name == node.name && lost_shards.contains(shard) {
                            groups.entry((true, true)).or_default().push(shard.clone());
                        }
                    } else if let Some(may_accept) =
                        may_accept_loss(&answers, shard, &node.name, &survivors[shard])
                        && (arguments.accept_data_loss || !diagnosis.unverified_shards.contains(shard))
                    {
                        groups
                            .entry((may_accept && arguments.accept_data_loss, false))
                            .or_default()
                            .push(shard.clone());
                    }
                }
                for ((accept_data_loss, replace_voters), shards) in groups {
                    let request = ForcedRecovery {
                        absent_nodes: names.clone(),
                        accept_data_loss,
                        shards: Some(shards),
                        replace_voters,
                        is_catalog_lost: false,
                    };
                    requests.push(send_override(client, (node, answer), request));
                }
                (*sent_names, *sent_time) = (names, Some(Instant::now()));
            }
        }
        // Each node first waits for an answer of the absent ones, and the overrides of one shard must overlap.
        join_all(requests).await.into_iter().collect::<Result<()>>()?;
        for shard in diagnosis.led_shards {
            if leaderless_shards.remove(&shard) && resumed_shards.insert(shard) {
                progress_time = Instant::now();
            }
        }
        if leaderless_shards.is_empty() {
            return Ok(answers);
        }
        ensure!(
            progress_time.elapsed() < ELECTION_TIMEOUT,
            "shards {} still have no leader; `kuroshio status` shows their state. {}",
            Vec::from_iter(leaderless_shards).join(", "),
            match arguments.accept_data_loss {
                true =>
                    "Every node for which one waits must run or be in --absent, and the catalog needs a running voter".into(),
                false if !diagnosis.unverified_shards.is_empty() => describe_unverified_shards(&diagnosis.unverified_shards),
                false =>
                    "If lost or absent nodes may have committed without the others, start one, or add --accept-data-loss".into(),
            }
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        answers = client.fetch_cluster_status().await.nodes;
    }
}

/// Fails if one of the `absent` nodes answers another node. A connected link does not show that, because the kernel keeps the
/// connections of a paused process.
async fn require_no_peer_answer(
    absent: &[String],
    cluster: &ClusterFile,
    client: &AdminClient<'_>,
    answers: &[NodeAnswer],
) -> Result<()> {
    let peers: Vec<_> = (cluster.nodes.iter().zip(answers))
        .filter(|(_, answer)| absent.iter().any(|name| may_reach_node(answer, name)))
        .map(|(node, _)| node)
        .collect();
    let find_running_node =
        async || client.survey_peers(&peers).await.into_iter().find(|(name, _)| absent.contains(name));
    if find_running_node().await.is_some() {
        // The first result may be from before the node stopped.
        tokio::time::sleep(SURVEY_INTERVAL).await;
        if let Some((name, peer)) = find_running_node().await {
            bail!(
                "--absent contains {name:?}, which answers node {peer:?}; expected a node that is down. Omit it from --absent"
            );
        }
    }
    Ok(())
}

/// Returns the nodes' answers once their restarted replicas have tried to read the remote watermarks, which may show old disks.
async fn fetch_answers(client: &AdminClient<'_>) -> Vec<NodeAnswer> {
    let start_time = Instant::now();
    loop {
        let answers = client.fetch_cluster_status().await.nodes;
        let is_reading =
            |replica: &ReplicaReport| replica.missing_evidence == Some(MissingEvidence::FirstRead);
        if !answers.iter().flat_map(iter_replicas).any(is_reading) || start_time.elapsed() >= ELECTION_TIMEOUT
        {
            return answers;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Names the waiting nodes that have restarted. Only those can run on an image of their machine.
fn describe_risk(answers: &[NodeAnswer], waiting_shards: &BTreeMap<String, Vec<String>>) -> Option<String> {
    let restarted_nodes = answers.iter().filter(|answer| {
        waiting_shards.contains_key(&answer.name)
            && iter_replicas(answer).any(|replica| replica.role == "recovering")
    });
    let names: Vec<_> = restarted_nodes.map(|answer| &*answer.name).collect();
    (!names.is_empty()).then(|| {
        format!(
            "Risk: nothing proves that the disks of {} are current. If one of these machines was restored from an image, the \
             override loses the later commits that no reachable watermark shows.",
            names.join(", ")
        )
    })
}

/// Waits while a running node may become the second voter of a resumed shard. Returns the shards that still have only one.
async fn wait_for_second_voters(client: &AdminClient<'_>, mut answers: Vec<NodeAnswer>) -> Vec<String> {
    let start_time = Instant::now();
    loop {
        let leaders: Vec<_> =
            answers.iter().flat_map(iter_replicas).filter(|replica| replica.lacks_second_voter).collect();
        let mut members =
            leaders.iter().flat_map(|leader| leader.unhealthy_members.iter().chain(&leader.learners));
        if !members.any(|name| has_answered(&answers, name)) || start_time.elapsed() >= ELECTION_TIMEOUT {
            return leaders.into_iter().map(|leader| leader.shard.clone()).collect();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        answers = client.fetch_cluster_status().await.nodes;
    }
}

/// Returns whether no running node has a vote in the catalog, and every other node is `absent`.
fn is_catalog_lost(answers: &[NodeAnswer], absent: &[String]) -> bool {
    let catalog = ShardId::CATALOG.to_string();
    answers.iter().all(|answer| answer.status.is_some() || absent.contains(&answer.name))
        && answers
            .iter()
            .flat_map(iter_replicas)
            .all(|replica| replica.shard != catalog || replica.lacks_vote)
}

/// Returns the replicas of the node that lead a shard which has lost commits, and so need the catalog to confirm its routes.
fn iter_overridden_leaders(answer: &NodeAnswer) -> impl Iterator<Item = &ReplicaReport> {
    iter_replicas(answer)
        .filter(|replica| replica.role == "leader" && replica.term >= TERMS_PER_ACCEPTED_LOSS)
}

/// Lets the shards that have lost commits serve reads, if the catalog is lost and the operator accepts a loss. Returns whether
/// there are any.
async fn permit_unconfirmed_reads(
    arguments: &ForceRecoveryArguments,
    cluster: &ClusterFile,
    client: &AdminClient<'_>,
) -> Result<bool> {
    if !arguments.accept_data_loss {
        return Ok(false);
    }
    let start_time = Instant::now();
    loop {
        let answers = client.fetch_cluster_status().await.nodes;
        let leaders = answers.iter().flat_map(iter_overridden_leaders);
        let shard_names = Vec::from_iter(leaders.map(|leader| &*leader.shard)).join(", ");
        if shard_names.is_empty()
            || Diagnosis::new(&answers, &arguments.absent).led_shards.contains(&ShardId::CATALOG.to_string())
        {
            return Ok(false);
        }
        if !is_catalog_lost(&answers, &arguments.absent) {
            print_message!(
                "The databases of shards {shard_names} refuse requests until the catalog has a leader. If no voter of it can \
                 be started, repeat the command with every stopped node in --absent."
            );
            return Ok(false);
        }
        let mut requests = Vec::new();
        for (node, answer) in cluster.nodes.iter().zip(&answers) {
            let leaders = iter_overridden_leaders(answer).filter(|leader| !leader.serves_unconfirmed_reads);
            let shards: Vec<_> = leaders.map(|leader| leader.shard.clone()).collect();
            if !shards.is_empty() {
                let request = ForcedRecovery {
                    absent_nodes: Vec::new(),
                    accept_data_loss: true,
                    shards: Some(shards),
                    replace_voters: false,
                    is_catalog_lost: true,
                };
                requests.push(send_override(client, (node, answer), request));
            }
        }
        if requests.is_empty() {
            print_message!(
                "The catalog has no voter, so nothing confirms that the databases of shards {shard_names} have not moved. They \
                 serve reads, which are outdated for one that has. Back them up, and restore them in a new cluster. Repeat this \
                 command if one of these shards elects another leader."
            );
            return Ok(true);
        }
        ensure!(
            start_time.elapsed() < ELECTION_TIMEOUT,
            "shards {shard_names} do not all serve reads without the catalog; `kuroshio status` shows their state"
        );
        join_all(requests).await.into_iter().collect::<Result<()>>()?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    let cluster = load_cluster_file(&arguments.cluster)?;
    let client = AdminClient::new(&cluster, &arguments.cluster.with_file_name(""))?;
    let answers = fetch_answers(&client).await;
    // Such a node runs, and may have the newest log.
    if let Some(NodeAnswer { name, error: Some(error), .. }) =
        answers.iter().find(|answer| answer.lacks_proof())
    {
        bail!("node {name:?} has refused its status: {error}");
    }
    for name in &arguments.absent {
        // A node with an old disk may wait for one that has left the cluster since.
        ensure!(
            answers.iter().any(|answer| answer.name == *name || depends_on_node(answer, name)),
            "--absent contains {name:?}, expected the name of a node"
        );
        ensure!(
            answers.iter().all(|answer| answer.name != *name || answer.status.is_none()),
            "--absent contains {name:?}, which answers; expected a node that is down"
        );
        answers.iter().filter(|answer| answer.name == *name).try_for_each(require_no_refusal)?;
    }
    require_no_peer_answer(&arguments.absent, &cluster, &client, &answers).await?;
    let Diagnosis {
        outdated_shards,
        unanswered_voters,
        unverified_shards,
        voterless_shards,
        waiting_shards,
        ..
    } = Diagnosis::new(&answers, &arguments.absent);
    for (name, shards) in &waiting_shards {
        print_message!("Node {name} waits in shards {}.", shards.join(", "));
    }
    for name in unanswered_voters {
        print_message!(
            "Node {name} does not answer this command, and may have commits that the other voters lack. If it is down, \
             start it or add it to --absent."
        );
    }
    let absent_names = match arguments.absent.is_empty() {
        true => "lost replicas or missing commits".into(),
        false => arguments.absent.join(", "),
    };
    if waiting_shards.is_empty() {
        let has_effect = permit_unconfirmed_reads(arguments, &cluster, &client).await?;
        ensure!(has_effect, "no reachable node waits for {absent_names}");
        return Ok(());
    }
    if let Some(description) = describe_risk(&answers, &waiting_shards) {
        print_message!("{description}");
    }
    if (arguments.accept_data_loss || !outdated_shards.is_empty())
        && let Some(description) = describe_lost_routes(&answers, &arguments.absent)
    {
        print_message!("{description}");
    }
    ensure!(
        outdated_shards.is_empty() || arguments.accept_data_loss,
        "nothing was changed. The running voters of shards {} have old disks, which lack acknowledged commits. Start a \
         node that has them, or add --accept-data-loss",
        Vec::from_iter(outdated_shards).join(", ")
    );
    ensure!(
        arguments.accept_data_loss
            || waiting_shards.values().flatten().any(|shard| !unverified_shards.contains(shard)),
        "nothing was changed. {}",
        describe_unverified_shards(&unverified_shards)
    );
    let mut lost_shards = BTreeSet::from_iter(voterless_shards.into_keys());
    lost_shards.remove(&ShardId::CATALOG.to_string());
    if !lost_shards.is_empty() {
        print_message!(
            "Shards {} have no running voter. If their other nodes are absent or have none either, --accept-data-loss \
             continues them without their commits, and their databases must be restored from backups.",
            Vec::from_iter(lost_shards.clone()).join(", ")
        );
    }
    lost_shards.retain(|_| arguments.accept_data_loss);
    ensure!(
        arguments.confirm_current_disks || arguments.accept_data_loss,
        "nothing was changed. If a waiting node runs on an old copy of its disk, the override loses the commits that \
         only it and {absent_names} had acknowledged. If none does, add --confirm-current-disks"
    );
    let result = resume_shards(arguments, &cluster, &client, answers, &lost_shards).await;
    if result.is_err() {
        // The operator may start a node as soon as the command has failed.
        tokio::time::sleep(OVERRIDE_LIFETIME).await;
        // A replica of a catalog without a voter waits for ever, although the other shards have resumed.
        permit_unconfirmed_reads(arguments, &cluster, &client).await?;
    }
    let answers = result?;
    let former_members = list_former_members(&answers, &arguments.absent);
    for name in waiting_shards.keys().filter(|&name| !former_members.contains_key(name)) {
        print_message!("Node {name} no longer waits for {absent_names}.");
    }
    for (name, shards) in former_members {
        print_message!(
            "Shards {} have resumed without node {name}, which has an outdated membership. If it does not become \
             ready, erase it like an absent node.",
            shards.join(", ")
        );
    }
    let shards = wait_for_second_voters(&client, answers.clone()).await;
    if !shards.is_empty() {
        print_message!(
            "Shards {} have 1 voter. They serve reads, and refuse commits until a second node has caught up.",
            shards.join(", ")
        );
    }
    permit_unconfirmed_reads(arguments, &cluster, &client).await?;
    if !arguments.absent.is_empty() {
        print_message!("{}", describe_absent_disks(&answers, &arguments.absent));
    }
    Ok(())
}

pub fn run_force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    block_on(force_recovery(arguments))
}

#[cfg(test)]
mod tests {
    use kuroshio_node::NodeStatus;

    use super::*;

    const SHARD: &str = "0.1";

    fn build_answer(index: u64, voters: &[&str]) -> NodeAnswer {
        let replica = ReplicaReport {
            shard: SHARD.into(),
            role: "recovering".into(),
            voters: voters.iter().map(ToString::to_string).collect(),
            last_entry: (1, index),
            ..ReplicaReport::default()
        };
        let status =
            NodeStatus { id: format!("0.{index}"), replicas: vec![replica], ..NodeStatus::default() };
        NodeAnswer::new(format!("n{index}"), "east".into(), Ok(status))
    }

    #[test]
    fn absent_nodes_are_kept_while_a_shard_may_need_them() {
        for (shards, expected_text) in [
            (vec![], "Do not erase n0"),
            (vec![SHARD.into(), "1.1".into()], "Do not erase n0: they may hold the only copy of shards 1.1."),
            (vec![SHARD.into()], "Every shard has a leader"),
        ] {
            let mut answer = build_answer(1, &["n1"]);
            let status = answer.status.as_mut().unwrap();
            (status.replicas[0].role, status.cluster_shards) =
                ("leader".into(), [("east".into(), shards)].into());
            let text = describe_absent_disks(&[answer], &["n0".into()]);
            assert!(text.starts_with(expected_text), "{text}");
        }
    }

    #[test]
    fn shard_is_outdated_only_if_every_unanswered_voter_is_absent() {
        let mut answers = [1, 3].map(|index| build_answer(index, &["n0", "n1", "n2", "0.3"]));
        answers
            .iter_mut()
            .for_each(|answer| answer.status.as_mut().unwrap().replicas[0].lacks_commits = true);
        let diagnosis = Diagnosis::new(&answers, &["n0".into()]);
        assert_eq!(
            (diagnosis.outdated_shards, diagnosis.unanswered_voters),
            ([].into(), ["n2".into()].into())
        );
        assert_eq!(
            Diagnosis::new(&answers, &["n0".into(), "n2".into()]).outdated_shards,
            [SHARD.into()].into()
        );
    }

    #[test]
    fn ready_follower_shows_an_unanswered_leader_unless_that_is_absent() {
        for (is_ready, absent, is_led) in [(true, "n0", true), (false, "n0", false), (true, "n2", false)] {
            let mut answer = build_answer(1, &["n0", "n1", "n2"]);
            let replica = &mut answer.status.as_mut().unwrap().replicas[0];
            (replica.role, replica.leader, replica.is_ready) =
                ("follower".into(), Some("n2".into()), is_ready);
            assert_eq!(Diagnosis::new(&[answer], &[absent.into()]).led_shards.contains(SHARD), is_led);
        }
    }

    #[test]
    fn replica_waits_for_evidence_although_every_voter_runs() {
        for (evidence, expected_count) in
            [(None, 0), (Some(MissingEvidence::RemoteWatermark), 1), (Some(MissingEvidence::Confirmation), 1)]
        {
            let mut answers = [1, 2].map(|index| build_answer(index, &["n1", "n2"]));
            answers[0].status.as_mut().unwrap().replicas[0].missing_evidence = evidence;
            assert_eq!(Diagnosis::new(&answers, &[]).waiting_shards.len(), expected_count, "{evidence:?}");
        }
    }

    #[test]
    fn shard_has_no_voter_only_if_every_silent_voter_is_absent() {
        let mut answers = Vec::from([1, 2].map(|index| build_answer(index, &["n0", "n1", "n2"])));
        answers.iter_mut().for_each(|answer| answer.status.as_mut().unwrap().replicas[0].lacks_vote = true);
        answers.push(NodeAnswer::new("n0".into(), "east".into(), Err("connection refused".into())));
        assert_eq!(Diagnosis::new(&answers, &[]).voterless_shards, [].into());
        assert_eq!(
            Diagnosis::new(&answers, &["n0".into()]).voterless_shards,
            [(SHARD.into(), "n2".into())].into()
        );
    }

    #[test]
    fn restarted_learner_is_not_the_survivor() {
        let answers = [1, 2].map(|index| build_answer(index, &["n0", "n1"]));
        assert_eq!(Diagnosis::new(&answers, &["n0".into()]).survivors[SHARD], "n1");
    }

    #[test]
    fn one_of_two_voters_gets_an_override_only_if_the_survivor_is_its_learner() {
        let mut answers = [build_answer(1, &["n0", "n1"]), build_answer(2, &["n0", "n1", "n2"])];
        assert_eq!(may_accept_loss(&answers, SHARD, &"n1".into(), &"n2".into()), None);
        answers[0].status.as_mut().unwrap().replicas[0].learners = vec!["n2".into()];
        assert_eq!(may_accept_loss(&answers, SHARD, &"n1".into(), &"n2".into()), Some(false));
    }

    #[test]
    fn waiting_node_that_the_leader_does_not_list_is_a_former_member() {
        let mut answers = [build_answer(1, &["n0", "n1"]), build_answer(2, &["n2"])];
        answers[0].status.as_mut().unwrap().replicas[0].waiting_for = vec!["n0".into()];
        answers[1].status.as_mut().unwrap().replicas[0].role = "leader".into();
        assert_eq!(list_former_members(&answers, &["n0".into()]), [("n1".into(), vec![SHARD.into()])].into());
    }

    #[test]
    fn voter_that_knows_only_the_id_of_the_survivor_may_accept_the_loss() {
        let answers = [build_answer(1, &["n0", "n1", "0.3"]), build_answer(3, &["n0", "n1", "n3"])];
        assert_eq!(may_accept_loss(&answers, SHARD, &"n1".into(), &"n3".into()), Some(true));
    }
}
