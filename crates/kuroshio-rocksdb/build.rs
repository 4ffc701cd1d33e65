//! Compiles the C++ halves of the modules in `SOURCE_PATHS` against the headers of the RocksDB that is linked.

fn main() {
    const SOURCE_PATHS: [&str; 4] =
        ["src/blob_files.cc", "src/file_reads.cc", "src/hot_rows.cc", "src/write_pacing.cc"];
    let rocksdb_directory = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    for path in SOURCE_PATHS {
        println!("cargo::rerun-if-changed={path}");
    }
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        // The library is always built without assertions, and its inline functions must agree.
        .define("NDEBUG", None)
        .opt_level(2)
        .include(format!("{rocksdb_directory}/rocksdb/include"))
        .files(SOURCE_PATHS)
        .compile("kuroshio_extensions");
}
