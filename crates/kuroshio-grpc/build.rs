//! Generates the messages, the client and the server from `kuroshio.proto`, without `protoc`.

use std::path::PathBuf;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["kuroshio/v1/kuroshio.proto"], ["proto"])?;
    let builder = tonic_prost_build::configure()
        .emit_rerun_if_changed(false)
        .extern_path(".kuroshio.v1.RequestBatch", "crate::RequestBatch");
    builder.clone().build_server(false).bytes(".").compile_fds(descriptors.clone())?;

    // The server is generated separately because only requests go through the bounded decoder.
    let server_directory = PathBuf::from(env::var("OUT_DIR")?).join("server");
    fs::create_dir_all(&server_directory)?;
    builder
        .build_client(false)
        .extern_path(".kuroshio.v1", "crate::v1")
        .codec_path("crate::decode::ServerCodec")
        .out_dir(server_directory)
        .compile_fds(descriptors)?;
    Ok(())
}
