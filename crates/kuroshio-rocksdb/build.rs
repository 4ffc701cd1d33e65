//! Compiles the C++ half of `src/file_reads.rs` against the headers of the RocksDB that is linked.

fn main() {
    const SOURCE_PATH: &str = "src/file_reads.cc";
    let rocksdb_directory = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        // The library is always built without assertions, and its inline functions must agree.
        .define("NDEBUG", None)
        .opt_level(2)
        .include(format!("{rocksdb_directory}/rocksdb/include"))
        .file(SOURCE_PATH)
        .compile("kuroshio_file_reads");
}
