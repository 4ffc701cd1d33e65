use super::*;
use crate::tests::EVERY_OPERATION;

fn load_text(text: &str) -> Result<Workload> {
    let workload = Workload::parse_toml(text)?;
    workload.validate_fields()?;
    Ok(workload)
}

#[test]
fn loads_the_shipped_workloads() {
    let directory = std::path::Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads"));
    let entries = [directory, &directory.join("overload")].map(|path| std::fs::read_dir(path).unwrap());
    let paths =
        entries.into_iter().flatten().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    let texts: Vec<_> = paths.map(|path| std::fs::read_to_string(path).unwrap()).collect();
    assert!(texts.len() >= 3);
    for text in texts {
        load_text(&text).unwrap();
    }
}

#[test]
fn ignores_line_endings_byte_order_marks_and_number_spellings() {
    let variant = format!("\u{feff}{}", EVERY_OPERATION.replace('\n', "\r\n"))
        .replace("rate = 2000", "rate = 2e3")
        .replace("key_count = 40", "key_count = 40.0")
        .replace("[1, 300]", "[+1, 3e2]");
    assert_eq!(load_text(&variant).unwrap(), load_text(EVERY_OPERATION).unwrap());

    let parse_commit = |text: &str| {
        let mut transaction = load_text(EVERY_OPERATION).unwrap().tenants[0].transactions[1].clone();
        transaction.commit = vec![text.to_owned()];
        Program::parse_operations(&transaction).unwrap()
    };
    assert_eq!(parse_commit(" add  c0\t+1..1_000 ttl=1e3 "), parse_commit("add c0 1..1000 ttl=1000"));
}

#[test]
fn errors_name_the_field() {
    let cases = [
        ("seed = 5", "seed = 5\nspeed = 1", "unknown field `speed`"),
        ("key_count = 40", "keys = 40", "unknown field `keys`"),
        ("max_attempts = 3", "attempts = 3", "unknown field `attempts`"),
        ("reshuffle = true", "shuffle = true", "unknown field `shuffle`"),
        ("timeout_ms = 500", "timeout = 500", "unknown field `timeout`"),
        ("subscriber_count = 6", "subscribers = 6", "unknown field `subscribers`"),
        ("rate = 2000", "", "missing field `rate`"),
        ("rate = 2000", "rate = nan", "rate is NaN"),
        ("key_count = 40", "key_count = 1.5", "key_count = 1.5"),
        ("key_count = 40", "key_count = -1", "key_count = -1"),
        ("key_count = 40", "key_count = 0", "tenant[0] (\"mixed\"): key_count is 0"),
        ("key_count = 40", "key_count = 5e9", "key_count = 5e9"),
        ("size_zipf = 0.5", "size_zipf = -1", "size_zipf is -1"),
        ("size_correlation = 0.5", "size_correlation = 2", "size_correlation is 2, expected 0..=1"),
        ("size_zipf = 0.5", "compression_ratio = 0.5", "compression_ratio is 0.5"),
        ("\ncount = 4", "\ncount = 0", "client.count is 0"),
        ("remote_fraction = 0.5", "remote_fraction = 50", "remote_fraction is 50, expected 0..=1"),
        ("[1, 300]", "[300, 1]", "value_bytes[1] is 1, expected 300..=262144"),
        ("[1, 300]", "[1, 2, 3]", "value_bytes = [1, 2, 3]"),
        ("name = \"one key\"", "name = \"mixed\"", "tenant[1].name \"mixed\" is used twice"),
        ("{ \"one key\" = 0 }", "{ other = 1 }", "phase[0]: weights names \"other\""),
        ("{ \"one key\" = 0 }", "{ \"one key\" = 0, mixed = 0 }", "no tenant has a positive weight"),
        ("\"get v0\", ", "", "commit[0] is \"check v0\": read has no `get v0`"),
        ("pop q 4", "pop q 1001", "commit[2] is \"pop q 1001\": the count is 1001, expected 1..=1000"),
        ("add c0 -5..5", "add v0 -5..5", "the key is \"v0\", expected a key such as c0"),
        ("add c0 -5..5", "add c0 5..-5", "the range 5..-5 is empty"),
        ("ttl=150", "ttl=0", "ttl is 0"),
        ("scan q 2", "push q", "read[0] is \"push q\""),
    ];
    for (valid_text, invalid_text, expected) in cases {
        let error = load_text(&EVERY_OPERATION.replace(valid_text, invalid_text)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}\ndoes not contain: {expected}");
    }
}
