//! The client's modules depend one way.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

type Module = Vec<String>;

fn words(path: &str) -> Module {
    path.split("::").map(String::from).collect()
}

/// Every path that a file imports, from the crate's root.
fn imports(module: &Module, text: &str) -> Vec<Module> {
    let statements = text.split("\nuse ").skip(1).chain(text.split("\npub use ").skip(1));
    let mut paths = Vec::new();
    for statement in
        statements.map(|rest| String::from_iter(rest[..rest.find(';').unwrap()].split_whitespace()))
    {
        let (start, names) = statement.split_once('{').unwrap_or(("", &statement));
        for name in names.trim_end_matches('}').split(',').filter(|name| !name.is_empty()) {
            let path = words(&format!("{start}{name}"));
            match &path[0][..] {
                "crate" => paths.push(path[1..].to_vec()),
                "super" => paths.push([&module[..module.len() - 1], &path[1..]].concat()),
                "self" => paths.push([module, &path[1..]].concat()),
                _ if module.is_empty() => paths.push(path),
                _ => {}
            }
        }
    }
    paths
}

fn read(folder: &Path, above: &[String], files: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let module =
            if ["mod", "lib"].contains(&name) { above.to_vec() } else { [above, &[name.into()]].concat() };
        if path.is_file() {
            files.insert(module, fs::read_to_string(path).unwrap());
        } else if name != "tests" {
            read(&path, &module, files);
        }
    }
}

/// The root's text, and the modules that each other module uses.
fn uses() -> (String, BTreeMap<Module, BTreeSet<Module>>) {
    let mut files = BTreeMap::new();
    read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[], &mut files);
    let root = files.remove(&Vec::new()).unwrap();
    let exported = imports(&Vec::new(), &root);
    let file_of = |path: &Module| {
        (1..=path.len()).rev().map(|length| path[..length].to_vec()).find(|it| files.contains_key(it))
    };
    let owner = |path: Module| {
        let export = exported.iter().find(|it| path.len() == 1 && it.last() == path.last());
        file_of(export.unwrap_or(&path))
    };
    let used = |(module, text): (&Module, &String)| {
        (
            module.clone(),
            imports(module, text).into_iter().filter_map(owner).filter(|it| it != module).collect(),
        )
    };
    let uses = files.iter().map(used).collect();
    (root, uses)
}

#[test]
fn no_modules_use_each_other() {
    let (_, mut left) = uses();
    assert!(left.values().map(BTreeSet::len).sum::<usize>() > left.len(), "the imports were not understood");
    while let Some(leaf) =
        left.iter().find(|(_, used)| used.iter().all(|it| !left.contains_key(it))).map(|it| it.0.clone())
    {
        left.remove(&leaf);
    }
    assert!(left.is_empty(), "some of these are in a cycle: {:?}", left.keys());
}

/// So the machine, which is declared before `host`, has no way to any I/O of this crate's.
#[test]
fn each_folder_uses_only_those_that_are_declared_above_it() {
    let (root, uses) = uses();
    let rank = |module: &Module| root.find(&format!("mod {};", module[0])).unwrap();
    for (module, used) in &uses {
        used.iter().for_each(|used| assert!(rank(used) <= rank(module), "{module:?} uses {used:?}"));
    }
}
