//! Generates the messages, their schemas, the client and the server from `kuroshio.proto`, without `protoc`.

use std::path::PathBuf;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut descriptors = protox::compile(["kuroshio/v1/kuroshio.proto"], ["proto"])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let mut schemas = String::new();
    // `RequestBatch` is written by hand.
    let messages = descriptors.file.iter().flat_map(|file| &file.message_type);
    for message in messages.filter(|message| message.name() != "RequestBatch") {
        let (name, mut fields) = (message.name(), String::new());
        for field in &message.field {
            let nested = match field.type_name().strip_prefix(".kuroshio.v1.") {
                Some(type_name) if field.r#type().as_str_name() == "TYPE_MESSAGE" => {
                    format!("Some(&v1::{type_name}::SCHEMA)")
                }
                _ => "None".to_owned(),
            };
            let (number, oneof_index) =
                (field.number(), field.oneof_index.filter(|_| !field.proto3_optional()));
            assert!(
                oneof_index.is_none_or(|index| index == 0),
                "{name} has several oneofs, expected at most 1"
            );
            let is_in_oneof = oneof_index.is_some();
            let is_repeated = field.label().as_str_name() == "LABEL_REPEATED";
            fields += &format!(
                "Field {{ number: {number}, schema: {nested}, is_in_oneof: {is_in_oneof}, is_repeated: {is_repeated} }}, "
            );
        }
        schemas += &format!(
            "impl HasSchema for v1::{name} {{ const SCHEMA: Schema = Schema {{ name: {name:?}, fields: &[{fields}] }}; }}\n"
        );
    }
    fs::write(output_directory.join("schemas.rs"), schemas)?;

    let mut reflected_descriptors = descriptors.clone();
    reflected_descriptors.file.iter_mut().for_each(|file| file.source_code_info = None);
    fs::write(
        output_directory.join("descriptors.bin"),
        prost::Message::encode_to_vec(&reflected_descriptors),
    )?;

    // A feed page stays encoded in its reply, so that its caller decodes it and not the task of the connection.
    let mut messages = descriptors.file.iter_mut().flat_map(|file| &mut file.message_type);
    let reply = messages.find(|message| message.name() == "StreamReply").ok_or("StreamReply is missing")?;
    let page = reply.field.iter_mut().find(|field| field.name() == "changes").ok_or("changes is missing")?;
    page.type_name = None;
    page.set_type(protox::prost_reflect::prost_types::field_descriptor_proto::Type::Bytes);

    let builder = tonic_prost_build::configure()
        .emit_rerun_if_changed(false)
        .boxed(".kuroshio.v1.Outcome.read")
        .boxed(".kuroshio.v1.Outcome.read_error")
        .skip_debug([".kuroshio.v1.IssuedToken"])
        .extern_path(".kuroshio.v1.RequestBatch", "crate::RequestBatch");
    builder.clone().build_server(false).bytes(".").compile_fds(descriptors.clone())?;

    // The server is generated separately because only requests go through the bounded decoder.
    let server_directory = output_directory.join("server");
    fs::create_dir_all(&server_directory)?;
    builder
        .build_client(false)
        .extern_path(".kuroshio.v1", "crate::v1")
        .codec_path("crate::decode::ServerCodec")
        .out_dir(server_directory)
        .compile_fds(descriptors)?;
    Ok(())
}
