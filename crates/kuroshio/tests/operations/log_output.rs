//! A node and a command whose output fails.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::common::{PROGRAM, send_signal, wait_until};
use crate::deployment::Deployment;

fn open_full_device() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

#[tokio::test]
async fn node_serves_and_stops_with_a_closed_full_or_blocked_output() {
    let (mut blocked, _reader) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    while blocked.write(&[0; 1024]).is_ok() {}
    blocked.set_nonblocking(false).unwrap();
    let closed = std::io::pipe().unwrap().1;

    let deployment = Deployment::found_cluster(&["east"], "");
    for output in [closed.into(), open_full_device(), OwnedFd::from(blocked).into()] {
        let mut command = tokio::process::Command::from(deployment.build_node_command(0));
        let mut node = command.stderr(output).kill_on_drop(true).spawn().unwrap();
        tokio::select! {
            () = deployment.wait_until_healthy() => {}
            status = node.wait() => panic!("the node ended with {status:?}"),
        }
        let mut rotation = Command::new(PROGRAM);
        rotation.args([
            "cluster",
            "--directory",
            &deployment.resolve_path("cluster"),
            "rotate",
            "certificates",
        ]);
        assert!(rotation.stdout(open_full_device()).status().unwrap().success());

        send_signal(node.id().unwrap(), Signal::TERM);
        assert!(wait_until("the node ends", async || node.try_wait().unwrap()).await.success());
    }
}
