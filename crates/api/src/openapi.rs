//! Keeps the schemas in docs/openapi.yaml the same as this crate's types. The routes above them are written by hand.

use std::collections::{BTreeMap, BTreeSet};

use schemars::Schema;
use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use serde_json::Value;

use crate::*;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.yaml");
/// The line of the file after which all is generated.
const MARK: &str = "  # The rest is generated from the types in crates/api: UPDATE_OPENAPI=1 cargo test -p tutti-api\n";
const REFERENCE: &str = "#/components/schemas/";

/// The schemas of the types that routes answer with, and of all the types within those.
fn schemas() -> BTreeMap<String, Value> {
    let settings = SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = REFERENCE.into());
    let mut generator = settings.with_transform(RecursiveTransform(tidy)).into_generator();
    generator.subschema_for::<Acknowledgement>();
    generator.subschema_for::<Batch>();
    generator.subschema_for::<Draining>();
    generator.subschema_for::<Fit>();
    generator.subschema_for::<KeySets>();
    generator.subschema_for::<Receipt>();
    generator.subschema_for::<Revoked>();
    generator.subschema_for::<Problem>();
    generator.subschema_for::<Snapshot>();
    generator.subschema_for::<Status>();
    generator.subschema_for::<Timeline>();
    generator.take_definitions(true).into_iter().collect()
}

/// Drops what would only distract a reader, and joins the lines of a comment.
fn tidy(schema: &mut Schema) {
    for keyword in ["default", "format", "minimum", "maximum"] {
        schema.remove(keyword);
    }
    if let Some(Value::String(description)) = schema.get_mut("description") {
        *description = description.replace('\n', " ");
    }
}

#[test]
fn the_description_has_the_schemas_of_these_types() {
    let found = std::fs::read_to_string(FILE).unwrap();
    let (routes, _) = found.split_once(MARK).expect("the file marks where the schemas begin");
    let yaml = yaml_serde::to_string(&BTreeMap::from([("schemas", schemas())])).unwrap();
    let indented: String = yaml.lines().map(|line| format!("  {line}\n")).collect();
    let expected = format!("{routes}{MARK}{indented}");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(FILE, &expected).unwrap();
    } else {
        assert!(found == expected, "docs/openapi.yaml is out of date: run UPDATE_OPENAPI=1 cargo test -p tutti-api");
    }

    let name = |rest: &str| rest.chars().take_while(char::is_ascii_alphanumeric).collect::<String>();
    let referred_to: BTreeSet<_> = expected.split(REFERENCE).skip(1).map(name).collect();
    let defined: BTreeSet<_> = schemas().into_keys().collect();
    assert_eq!(referred_to, defined, "each type in `schemas()` needs a route, and each route's type must be there");
}
