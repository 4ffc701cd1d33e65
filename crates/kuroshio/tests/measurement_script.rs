//! The subcommands of `scripts/measure-main-job.py` for separate machines, with all hosts on this one.

mod common;

use std::path::Path;
use std::process::{Child, Command};

use common::{PROGRAM, reserve_base_port, resolve_repository_path, run_program, send_signal};
use rustix::process::Signal;

const WORKLOAD: &str = "name = 'test'\nseed = 1\nwarmup_s = 1\nduration_s = 4\nrate = 200\n\
    [[tenant]]\nname = 'players'\nweight = 1\ndatabase_count = 4\ndatabase_zipf = 1\nremote_fraction = 0.5\nkey_count = 2000\n\
    size_zipf = 1\nkey_zipf = 0.9\nvalue_bytes = [256, 2048]\ncompression_ratio = 3\npreload_fraction = 1\n\
    transaction = [{ name = 'trade', weight = 1, read = ['get v0'], commit = ['check v0', 'set v0', 'add c0 1'] }]\n\
    [[phase]]\nstart_s = 2\nrate_multiplier = 2\n[client]\ncount = 2";

/// Stops its process gracefully, so that `run-node` also stops its node.
struct BackgroundProcess(Child);

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        send_signal(self.0.id(), Signal::TERM);
        self.0.wait().unwrap();
    }
}

fn create_command(program: impl AsRef<Path>, directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(program.as_ref());
    let arguments =
        arguments.split_whitespace().map(|argument| if argument == "PROGRAM" { PROGRAM } else { argument });
    command.current_dir(directory).args(arguments);
    command
}

fn run_successfully(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_split_run_on_a_reused_dataset_is_sampled_and_summarized() {
    let (temporary_directory, (first_port, _reservation)) =
        (tempfile::tempdir().unwrap(), reserve_base_port());
    let directory = temporary_directory.path();
    let create_script = |arguments: &str| {
        create_command(resolve_repository_path("scripts/measure-main-job.py"), directory, arguments)
    };
    std::fs::write(directory.join("workload.toml"), WORKLOAD).unwrap();
    std::fs::write(directory.join("regions.toml"), "regions = ['east', 'west']\nrtt_ms = [[0, 20], [20, 0]]")
        .unwrap();
    let hosts = "127.0.0.1 ".repeat(6);
    let flags = format!("--rtt-matrix regions.toml --emulated-loss-percent 1 --first-port {first_port}");
    run_successfully(create_script(&format!("init PROGRAM cluster {flags} --hosts {hosts}")));
    let node_flags = "--data-directory data --output-directory output --interval-s 0.5";
    let node_arguments = (0..6).map(|index| format!("run-node PROGRAM cluster --index {index} {node_flags}"));
    let arguments = node_arguments.chain(["probe-floor cluster floor.jsonl".to_owned()]);
    let processes = Vec::from_iter(
        arguments.map(|arguments| BackgroundProcess(create_script(&arguments).spawn().unwrap())),
    );
    let cluster_flag = format!("--cluster={}/cluster/cluster.json", directory.display());
    assert!(run_program(&["status", &cluster_flag, "--wait-s=120"]).status.success());

    let bench_flags = "bench --cluster cluster/cluster.json --workload workload.toml --dataset shared --full-scan-mib 0 --trace-percent 50";
    run_successfully(create_command(PROGRAM, directory, &format!("{bench_flags} --duration-s 1")));
    std::thread::scope(|scope| {
        for (number, region) in [(1, "east"), (2, "west")] {
            let flags = format!(
                "--run-id second --worker {number}/2 --client-regions {region} --report {region}.json"
            );
            scope.spawn(move || {
                run_successfully(create_command(PROGRAM, directory, &format!("{bench_flags} {flags}")))
            });
        }
    });
    drop(processes);
    run_successfully(create_command(
        PROGRAM,
        directory,
        "bench --merge east.json west.json --report report.json",
    ));
    let samples =
        ["east", "west"].map(|region| (1..=3).map(move |number| format!("output/{region}-{number}.jsonl ")));
    let samples = String::from_iter(samples.into_iter().flatten());
    let summary = run_successfully(create_script(&format!("summarize report.json floor.jsonl {samples}")));

    assert!(
        summary.contains("|  | Restore | From 0 s | From 2 s |") && summary.contains("with 0 violations"),
        "{summary}"
    );
    // Each row begins with a number that the emulated fsync bounds from below, on any machine.
    for row in
        ["Commit: median; p99", "The typical traced commit", "The floor: median; p99", "One log sync, ms"]
    {
        let line = summary.lines().find(|line| line.starts_with(&format!("| {row} |"))).unwrap();
        let last_cell = line.rsplit('|').nth(1).unwrap();
        let number: f64 =
            last_cell.split([';', ':']).next().unwrap().trim().replace(',', "").parse().expect(line);
        assert!(number >= 8.0, "{line}");
    }
}
