//! Turns a plain bundle into one with expressions. Its computed keys stay in the key space of the workload.

use kuroshio_proto::{
    Bundle, Check, ComputedField, CounterOperation, Expression, JsonText, Key, KeyPart, Mutation, Operand,
    Scope, Value,
};
use rand::Rng;
use rand::seq::IndexedRandom;

/// It would be true if the server parsed it.
const TEXT: &str = "\"' || true || '\\é";
const DEFINITIONS: [(&str, &str); 2] = [
    ("slot", "((counter == null ? number : counter) % key_count + key_count) % key_count"),
    ("quotient", "100 / other"),
];
const CHECKS: [&str; 6] = [
    "counter == null || counter > -25",
    "time_ms % 8 != 0",
    "slot >= 0 && size(text) > 1",
    "document == null || has(document.gold)",
    "quotient != 7 || number != 0",
    "document.gold >= number",
];
const CONDITIONS: [&str; 6] = [
    "counter != null",
    "value == null",
    "time_ms % 2 == 0",
    "slot != number",
    "number in [0, 1, slot]",
    "counter >= other",
];
const AMOUNTS: [&str; 5] =
    ["number - slot", "other == null ? 1 : -other", "math.least(slot, 3, number)", "quotient", "counter * 2"];
const SCORES: [&str; 2] = ["slot % 5 - 2", "math.greatest(number, -1)"];
const VALUES: [(ComputedField, &str); 7] = [
    (ComputedField::Int, "slot + 1"),
    (ComputedField::Int, "counter"),
    (ComputedField::String, "text + '!'"),
    (ComputedField::Json, "{'slot': slot, 'list': [text] + [value == null, null]}"),
    (ComputedField::Json, "document.items"),
    (ComputedField::Copy, "other"),
    (ComputedField::Copy, "value"),
];
const PATCH_OPERANDS: [&str; 3] = ["slot % 4", "document.gold", "size(document.items) - 2"];

/// The rows that the expressions of one bundle read.
pub struct NamedRows {
    /// Two keys that mostly hold counters. The first determines the computed keys.
    pub counters: [Key; 2],
    /// A key that holds a JSON document, or is absent.
    pub document: Key,
    /// A key with any value.
    pub value: Key,
}

/// Adds checks, conditions, computed fields and returns to `bundle`. A number that ends a key of two parts may become a computed
/// one below `key_count`. The names are in the order that the server hashes.
pub fn add_expressions(mut bundle: Bundle, rows: NamedRows, key_count: u32, random: &mut impl Rng) -> Bundle {
    for _ in 0..[0, 0, 1, 1, 2][random.random_range(0..5)] {
        let index = random.random_range(0..=bundle.checks.len());
        bundle.checks.insert(index, Check::Expression(choose_source(&CHECKS, random)));
    }
    for _ in 0..[0, 1, 1, 2][random.random_range(0..4)] {
        let index = random.random_range(0..=bundle.mutations.len());
        bundle.mutations.insert(index, Mutation::Return { value: Value::Int(0) });
    }
    let mut has_copy = false;
    let mutations = std::mem::take(&mut bundle.mutations).into_iter();
    bundle.mutations =
        mutations.map(|mutation| add_computed_fields(mutation, &mut has_copy, random)).collect();
    let NamedRows { counters: [counter, other], document, value } = rows;
    let number = random.random_range(-1..4);
    bundle.attach_scope(Scope {
        rows: attach_names([
            ("counter", counter),
            ("document", document),
            ("other", other),
            ("value", value),
        ]),
        parameters: attach_names([
            ("key_count", i64::from(key_count).into()),
            ("number", number.into()),
            ("text", JsonText::from_string(TEXT)),
        ]),
        definitions: attach_names(DEFINITIONS.map(|(name, source)| (name, source.into()))),
    })
}

fn attach_names<T, const N: usize>(pairs: [(&str, T); N]) -> Vec<(String, T)> {
    pairs.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

fn choose_source(sources: &[&str], random: &mut impl Rng) -> Expression {
    (*sources.choose(random).expect("sources is not empty")).into()
}

/// A bundle copies at most one row, so that it stays below the limit of the computed values.
fn add_computed_fields(mut mutation: Mutation, has_copy: &mut bool, random: &mut impl Rng) -> Mutation {
    if matches!(mutation, Mutation::PurgeRange { .. } | Mutation::Erase { .. }) {
        return mutation;
    }
    let mut fields = Vec::new();
    let (value_field, value_source) =
        VALUES[random.random_range(0..VALUES.len() - if *has_copy { 2 } else { 0 })];
    match &mutation {
        Mutation::Return { .. } => fields.push((value_field, value_source.into())),
        _ if random.random_ratio(1, 3) => {}
        Mutation::Set { .. } | Mutation::Push { .. } | Mutation::DelayedPush { .. } => {
            fields.push((value_field, value_source.into()))
        }
        Mutation::Counter {
            operation: CounterOperation::Add(..) | CounterOperation::Min(_) | CounterOperation::Max(_),
            ..
        } => {
            fields.push((ComputedField::Amount, choose_source(&AMOUNTS, random)));
        }
        Mutation::SetScore { .. } => fields.push((ComputedField::Score, choose_source(&SCORES, random))),
        Mutation::Patch { .. } => {
            fields.push((ComputedField::PatchOperand(0), choose_source(&PATCH_OPERANDS, random)))
        }
        _ => {}
    }
    fields.retain(|(field, _)| mutation.clear_operand(*field).is_some());
    *has_copy |= fields.iter().any(|(field, _)| *field == ComputedField::Copy);
    if random.random()
        && !matches!(mutation, Mutation::SetVersionstamped { .. })
        && let Some(Operand::Key(key)) = mutation.find_operand(ComputedField::KeySuffix)
    {
        let parts = key.decode_parts().expect("the key is a tuple");
        let (prefix, source) = match &parts[..] {
            [KeyPart::String(family), KeyPart::Number(_)] => match family.as_str() {
                "queue" => (&parts[..1], "[slot % 3]"),
                "document" => (&parts[..1], "[slot % 2]"),
                _ => (&parts[..1], "[slot]"),
            },
            [KeyPart::String(name)] if name == "board" => (&[][..], "['bo' + 'ard']"),
            _ => (&parts[..], "[]"),
        };
        *key = Key::from_parts(prefix);
        fields.push((ComputedField::KeySuffix, source.into()));
    }
    mutation.attach_expressions(random.random_ratio(1, 3).then(|| choose_source(&CONDITIONS, random)), fields)
}
