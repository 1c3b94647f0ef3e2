//! docs/openapi.yaml against a real coordinator. A test in `tutti-api` keeps its schemas the same as the Rust types;
//! these check the part that is written by hand, which says what each route answers with.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::support::*;

fn read(path: &str) -> String {
    std::fs::read_to_string(repository().join(path)).unwrap()
}

fn description() -> Value {
    yaml_serde::from_str(&read("docs/openapi.yaml")).unwrap()
}

#[test]
fn every_route_is_described() {
    // A router cannot list its routes, so they are taken from its source.
    let source = read("crates/coordinator/src/api/mod.rs");
    let paths_after = |call: &'static str| source.split(call).skip(1).filter_map(|rest| rest.split('"').next());
    let mut served: BTreeSet<_> = paths_after(".route(\"").map(String::from).collect();
    for prefix in paths_after("routes_of_a_queue(\"") {
        served.extend(paths_after(".route(&at(\"").map(|path| format!("{prefix}{path}")));
    }
    served.retain(|path| path.starts_with("/v1/"));
    let description = description();
    let described = description["paths"].as_object().unwrap().keys().cloned();
    assert_eq!(served, described.filter(|path| path.starts_with("/v1/")).collect());
}

/// A generator of clients leaves out an operation whose body has no schema.
#[test]
fn every_request_body_has_a_schema_and_every_read_takes_at_least() {
    let description = description();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            for (_, body) in operation["requestBody"]["content"].as_object().into_iter().flatten() {
                assert_eq!(body["schema"]["format"], "binary", "{method} {path}");
            }
            let mut parameters = operation["parameters"].as_array().into_iter().flatten();
            let takes_at_least = parameters.any(|it| it["$ref"] == "#/components/parameters/AtLeast");
            assert_eq!(takes_at_least, method == "get" && path.starts_with("/v1/"), "{method} {path}");
        }
    }
}

#[tokio::test]
async fn every_operation_answers_as_it_is_described() {
    let cluster = Cluster::start(&format!("{TINY} --workers 2")).await;
    cluster.prove(1).await;
    let description = description();
    for (template, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap().iter().filter(|(key, _)| *key != "parameters") {
            for (queue, id) in [("default", "1"), ("default", "1000"), ("default", "x"), ("nobody", "1"), ("-X", "1")] {
                // The other operations need the queue, so it is removed last.
                let queue = if method == "delete" { "nobody" } else { queue };
                let path = template.replace("{queue}", queue).replace("{id}", id).replace("{name}", "nobody");
                let request = cluster.request("coordinator-0", &method.to_uppercase(), &path);
                check(&description, operation, request.send().await.unwrap()).await;
            }
        }
    }
    let submit = cluster.request("coordinator-0", "POST", "/v1/batches").body(cluster.generate(2));
    check(&description, &description["paths"]["/v1/batches"]["post"], submit.send().await.unwrap()).await;
    for id in [3, 3, 1] {
        let put = cluster.request("coordinator-0", "PUT", &format!("/v1/batches/{id}")).body(cluster.generate(3));
        check(&description, &description["paths"]["/v1/batches/{id}"]["put"], put.send().await.unwrap()).await;
    }
    let remove = cluster.request("coordinator-0", "DELETE", "/v1/queues/default");
    check(&description, &description["paths"]["/v1/queues/{queue}"]["delete"], remove.send().await.unwrap()).await;
}

#[tokio::test]
async fn every_operation_takes_exactly_the_parameters_that_are_described() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let description = description();
    let in_query = |operation: &Value| {
        let resolve =
            |it: &Value| it["$ref"].as_str().and_then(|to| description.pointer(&to[1..])).unwrap_or(it).clone();
        let parameters = operation["parameters"].as_array().into_iter().flatten().map(resolve);
        BTreeSet::from_iter(
            parameters.filter(|it| it["in"] == "query").map(|it| it["name"].as_str().unwrap().to_owned()),
        )
    };
    let paths = description["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1/"));
    let operations =
        paths.flat_map(|(path, all)| all.as_object().unwrap().iter().map(move |(method, it)| (path, method, it)));
    let operations = Vec::from_iter(operations.filter(|(_, method, _)| *method != "parameters"));
    let mut names = BTreeSet::from_iter(operations.iter().flat_map(|(_, _, operation)| in_query(operation)));
    names.extend(["rewind_from", "at_least"].map(String::from));
    for (template, method, operation) in operations {
        let path = template.replace("{queue}", "nobody").replace("{id}", "1").replace("{name}", "nobody");
        for name in &names {
            let request = cluster.request("coordinator-0", &method.to_uppercase(), &format!("{path}?{name}=x"));
            let response = request.send().await.unwrap();
            let is_refused = response.status() == 400 && response.text().await.unwrap().contains("has no parameter");
            assert_eq!(is_refused, !in_query(operation).contains(name), "{method} {path}?{name}");
        }
        assert!(operation["responses"].get("400").is_some(), "{method} {template}");
    }
    let resume = |id| cluster.request("coordinator-0", "GET", "/v1/outcomes/stream").header("last-event-id", id).send();
    assert_eq!(resume("3x").await.unwrap().status(), 400);
    assert_eq!(resume("").await.unwrap().status(), 200);
}

/// The status must be one that the operation lists, and a JSON body must be of the type given for it.
async fn check(description: &Value, operation: &Value, response: reqwest::Response) {
    let resolve = |item: &Value| match item["$ref"].as_str() {
        Some(reference) => description.pointer(&reference[1..]).expect(reference).clone(),
        None => item.clone(),
    };
    let what = format!("{} got {}", response.url(), response.status());
    let described = resolve(operation["responses"].get(response.status().as_str()).expect(&what));
    let media_type = response.headers().get("content-type").map_or("", |value| value.to_str().unwrap()).to_owned();
    if media_type.ends_with("json") {
        let schema = described["content"][&media_type].get("schema").expect(&what);
        match serde_json::from_slice(&response.bytes().await.unwrap()).unwrap() {
            Value::Array(items) => assert!(items.iter().all(|item| fits(item, &resolve(&schema["items"]))), "{what}"),
            body => assert!(fits(&body, &resolve(schema)), "{what}: {body}"),
        }
    }
}

/// Whether an object has every field that a schema requires, and no field that it does not name. This tells the types
/// apart, and what is inside each field follows from the type.
fn fits(object: &Value, schema: &Value) -> bool {
    let variants = || schema["oneOf"].as_array().into_iter().flatten().chain([schema]);
    let is_named = |field: &String| variants().any(|variant| variant["properties"].get(field).is_some());
    let mut required = schema["required"].as_array().into_iter().flatten();
    required.all(|field| object.get(field.as_str().unwrap()).is_some())
        && object.as_object().unwrap().keys().all(is_named)
}
