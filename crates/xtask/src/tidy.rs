//! Checks that a crate's modules do not import each other in a circle, so that they can be read from the bottom up.
//!
//! Only modules with the same parent are compared, each together with all that is inside it. A module may use what its
//! parent defines, since that is how one type's methods are spread over files. Tests, and paths inside macros, are not read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use syn::visit::Visit;
use syn::{Item, UseTree};

/// A module or an item, by its names from the crate's root.
type Name = Vec<String>;

/// The most re-exports that a name is followed through.
const REEXPORTS_MAX: usize = 8;

/// Checks each library in the folder `crates`.
pub fn check(crates: &Path) -> Result<()> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(crates)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let source = crates.join(&name).join("src");
        if !source.join("lib.rs").exists() {
            continue;
        }
        let cycles = cycles(&read_crate(&source)?);
        found.extend(cycles.iter().map(|cycle| format!("  in {name}: {cycle}")));
    }
    ensure!(
        found.is_empty(),
        "these modules import each other; move what both need into one of its own:\n{}",
        found.join("\n")
    );
    Ok(())
}

/// The paths in one module, as they are written.
#[derive(Default)]
struct Module {
    paths: Vec<Name>,
    /// What each name that the module has imported stands for.
    imports: BTreeMap<String, Name>,
}

type Crate = BTreeMap<Name, Module>;

fn read_crate(source: &Path) -> Result<Crate> {
    let mut modules = Crate::new();
    add_module(&mut modules, Name::new(), &parse(&source.join("lib.rs"))?, source)?;
    Ok(modules)
}

fn parse(file: &Path) -> Result<Vec<Item>> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(syn::parse_file(&text).with_context(|| format!("cannot parse {}", file.display()))?.items)
}

/// `folder` holds the files of the module's children.
fn add_module(modules: &mut Crate, name: Name, items: &[Item], folder: &Path) -> Result<()> {
    let mut module = Module::default();
    for item in items {
        match item {
            Item::Mod(child) if child.ident == "tests" => {}
            Item::Mod(child) => {
                let folder = folder.join(child.ident.to_string());
                let items = match &child.content {
                    Some((_, items)) => items.clone(),
                    None if folder.join("mod.rs").exists() => parse(&folder.join("mod.rs"))?,
                    None => parse(&folder.with_extension("rs"))?,
                };
                add_module(modules, [&name[..], &[child.ident.to_string()]].concat(), &items, &folder)?;
            }
            item => module.visit_item(item),
        }
    }
    modules.insert(name, module);
    Ok(())
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_imports(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.paths.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        syn::visit::visit_path(self, path);
    }

    /// `pub(in crate::name)` imports nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

impl Module {
    fn add_imports(&mut self, prefix: &[String], tree: &UseTree) {
        let longer = |next: &syn::Ident| [prefix, &[next.to_string()]].concat();
        let (ident, alias) = match tree {
            UseTree::Path(path) => return self.add_imports(&longer(&path.ident), &path.tree),
            UseTree::Group(group) => return group.items.iter().for_each(|tree| self.add_imports(prefix, tree)),
            UseTree::Glob(_) => return self.paths.push(prefix.to_vec()),
            UseTree::Name(name) => (&name.ident, &name.ident),
            UseTree::Rename(rename) => (&rename.ident, &rename.rename),
        };
        self.paths.push(longer(ident));
        self.imports.insert(alias.to_string(), longer(ident));
    }
}

/// The module that defines what `path` names in the module `from`. For a path into another crate, that is `from`.
fn resolve(modules: &Crate, from: &Name, path: &[String], reexports_left: usize) -> Name {
    let mut at = from.clone();
    for (index, segment) in path.iter().enumerate() {
        let child = [&at[..], std::slice::from_ref(segment)].concat();
        match segment.as_str() {
            "crate" => at.clear(),
            "super" => _ = at.pop(),
            "self" => {}
            _ if modules.contains_key(&child) => at = child,
            _ => {
                let Some(import) = modules[&at].imports.get(segment).filter(|_| reexports_left > 0) else { break };
                return resolve(modules, &at, &[import, &path[index + 1..]].concat(), reexports_left - 1);
            }
        }
    }
    at
}

/// One shortest circle through each module that is on one, unless an earlier circle has named that module.
fn cycles(modules: &Crate) -> Vec<String> {
    let mut uses = BTreeMap::<Name, BTreeSet<Name>>::new();
    for (from, module) in modules {
        for to in module.paths.iter().map(|path| resolve(modules, from, path, REEXPORTS_MAX)) {
            if let Some(fork) = from.iter().zip(&to).position(|(ours, theirs)| ours != theirs) {
                uses.entry(from[..=fork].to_vec()).or_default().insert(to[..=fork].to_vec());
            }
        }
    }
    let mut found: Vec<Vec<&Name>> = Vec::new();
    for start in uses.keys() {
        if !found.iter().any(|cycle| cycle.contains(&start)) {
            found.extend(cycle_through(&uses, start));
        }
    }
    found.iter().map(|cycle| cycle.iter().map(|name| name.join("::")).collect::<Vec<_>>().join(" -> ")).collect()
}

/// A breadth-first search for the way back to `start`.
fn cycle_through<'a>(uses: &'a BTreeMap<Name, BTreeSet<Name>>, start: &'a Name) -> Option<Vec<&'a Name>> {
    let mut routes = std::collections::VecDeque::from([vec![start]]);
    let mut seen = BTreeSet::new();
    while let Some(route) = routes.pop_front() {
        for next in uses.get(route[route.len() - 1]).into_iter().flatten().filter(|next| seen.insert(*next)) {
            let longer = [&route[..], &[next]].concat();
            if next == start {
                return Some(longer);
            }
            routes.push_back(longer);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cycles_in(source: &str) -> Vec<String> {
        let mut modules = Crate::new();
        add_module(&mut modules, Name::new(), &syn::parse_file(source).unwrap().items, Path::new("")).unwrap();
        cycles(&modules)
    }

    #[test]
    fn a_circle_is_found_through_children_calls_and_reexports() {
        let source = "pub use c::C;
            mod a { mod inner { use crate::{b::B, d}; } }
            mod b { fn f() { crate::C::new(); } }
            mod c { use super::a::*; }
            mod d {}";
        assert_eq!(cycles_in(source), ["a -> b -> c -> a"]);
    }

    #[test]
    fn a_parent_s_own_items_and_tests_make_no_circle() {
        let source = "use a::A; struct Own;
            mod a { use super::Own; use crate::b::B; }
            mod b { use crate::Own; mod tests { use crate::a::A; } }";
        assert!(cycles_in(source).is_empty());
    }
}
