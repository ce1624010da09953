//! Builds of one version of the protocol must understand each other, so no format may change without a new version.
//!
//! This test reads the sources and lists the formats, wherever they are defined:
//!
//! - every type that can be deserialized, and every macro that makes such types;
//! - the aliases and constants that those name, and the modules that they are serialized `with`;
//! - by a hash, every file whose opening comment says that it is part of the wire format.
//!
//! Comments, layout, visibility and the place of a definition do not count.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, ptr};

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use spanvm_acceptance::repository;
use spanvm_transport::VERSION;
use syn::{ImplItem, Item};

const HAND_MADE: &str = "part of the wire format";

#[test]
fn formats_are_those_of_this_version() {
    let folder = repository().join("crates/runtime/transport/protocol");
    let layers = children(&repository().join("crates")).filter(|layer| !layer.ends_with("checks"));
    let files = layers.flat_map(|layer| children(&layer)).flat_map(|package| sources(&package.join("src")));
    let formats = formats(files.map(|file| fs::read_to_string(file).unwrap()));
    if let Ok(which) = env::var("RECORD_PROTOCOL") {
        fs::write(folder.join("version"), format!("{}\n", VERSION + u32::from(which == "next"))).unwrap();
        return fs::write(folder.join("formats"), String::from_iter(formats.iter().map(line("")))).unwrap();
    }
    let recorded = fs::read_to_string(folder.join("formats")).unwrap().lines().map(String::from).collect();
    let changes: String = (&recorded - &formats)
        .iter()
        .map(line("- "))
        .chain((&formats - &recorded).iter().map(line("+ ")))
        .collect();
    assert!(
        changes.is_empty(),
        "these formats are not those of version {VERSION}:\n{changes}\
         Run `make protocol`, or `make protocol SAME=1` if no byte of any message has changed."
    );
}

#[test]
fn a_change_of_form_is_noticed_and_no_other() {
    let source = "const LEN: usize = 4; type Id = [u8; LEN]; const OTHER: u8 = 1;
        #[derive(Deserialize)] enum Message { Ping(Id), Pong { late: bool } }";
    let differs = |from, to| formats([source.replace(from, to)]) != formats([source.to_owned()]);
    assert!(differs("= 4", "= 8") && differs("u8; LEN", "u16; LEN") && differs("Ping", "Hello, Ping"));
    assert!(differs("late", "#[serde(skip)] late"));
    assert!(!differs("= 1", "= 2") && !differs("enum", "pub(crate) enum") && !differs("bool }", "bool, },"));
    assert!(!differs("Ping", "/** Why. */ Ping") && !differs("(Deserialize", "(Debug, Deserialize"));
}

fn line(mark: &str) -> impl Fn(&String) -> String {
    move |format| format!("{mark}{format}\n")
}

/// One item of a source file.
struct Definition {
    /// What a format that depends on it would call it. A macro's use goes by the macro's name.
    name: Option<String>,
    is_format: bool,
    words: Vec<String>,
}

fn formats(sources: impl IntoIterator<Item = String>) -> BTreeSet<String> {
    let files: Vec<_> = sources.into_iter().map(|source| definitions(&source)).collect();
    let all = || files.iter().flat_map(|file| file.iter().map(move |definition| (file, definition)));
    let mut pending: Vec<_> = all().filter(|(_, definition)| definition.is_format).collect();
    let mut formats = BTreeSet::new();
    while let Some((file, definition)) = pending.pop() {
        if !formats.insert(definition.words.join(" ")) {
            continue;
        }
        for word in &definition.words {
            // A name that the same file does not define could mean any definition of it.
            let is_named = |other: &Definition| other.name.as_ref() == Some(word);
            let is_local = file.iter().any(is_named);
            pending
                .extend(all().filter(|&(its, other)| is_named(other) && (!is_local || ptr::eq(its, file))));
        }
    }
    formats
}

fn definitions(source: &str) -> Vec<Definition> {
    let file = syn::parse_file(source).unwrap();
    let opening: Vec<_> = source.lines().map_while(|line| line.strip_prefix("//!")).map(str::trim).collect();
    let mut definitions: Vec<_> = file.items.iter().flat_map(definitions_in).collect();
    if opening.join(" ").contains(HAND_MADE) {
        let code = file.items.iter().filter(|item| !matches!(item, Item::Use(_)));
        let code: Vec<_> = code.flat_map(|item| words(item.to_token_stream())).collect();
        let words = vec![format!("a file with the hash {:016x}", hash(&code.join(" ")))];
        definitions.push(Definition { name: None, is_format: true, words });
    }
    definitions
}

fn definitions_in(item: &Item) -> Vec<Definition> {
    let define = |name: Option<String>, is_format, tokens: &dyn ToTokens| Definition {
        name,
        is_format,
        words: words(tokens.to_token_stream()),
    };
    let mentions_serde = |tokens: &dyn ToTokens| has_word(tokens.to_token_stream(), "Deserialize");
    match item {
        Item::Struct(_) | Item::Enum(_) => vec![define(None, mentions_serde(item), item)],
        Item::Macro(it) if it.ident.is_some() => vec![define(None, mentions_serde(item), item)],
        Item::Macro(it) => vec![define(it.mac.path.get_ident().map(ToString::to_string), false, item)],
        Item::Type(it) => vec![define(Some(it.ident.to_string()), false, item)],
        Item::Const(it) if it.ident != "_" => vec![define(Some(it.ident.to_string()), false, item)],
        Item::Mod(it) if it.content.is_some() => vec![define(Some(format!("\"{}\"", it.ident)), false, item)],
        Item::Impl(it) if it.trait_.as_ref().is_some_and(|(_, name, _)| mentions_serde(name)) => {
            vec![define(None, true, item)]
        }
        Item::Impl(it) => Vec::from_iter(it.items.iter().filter_map(|member| match member {
            ImplItem::Const(it) => Some(define(Some(it.ident.to_string()), false, member)),
            _ => None,
        })),
        _ => Vec::new(),
    }
}

fn has_word(tokens: TokenStream, word: &str) -> bool {
    tokens.into_iter().any(|token| match token {
        TokenTree::Group(group) => has_word(group.stream(), word),
        token => token.to_string() == word,
    })
}

/// The tokens that can bear on a format.
fn words(tokens: TokenStream) -> Vec<String> {
    let mut kept: Vec<String> = Vec::new();
    for token in tokens {
        let TokenTree::Group(group) = token else {
            kept.push(token.to_string());
            continue;
        };
        let inner = words(group.stream());
        let starts_with = |any: &[&str]| inner.first().is_some_and(|first| any.contains(&first.as_str()));
        let [open, close] = match (kept.last().map(String::as_str), group.delimiter()) {
            (Some("#"), _) if !starts_with(&["serde", "repr"]) => {
                kept.pop();
                continue;
            }
            (Some("pub"), Delimiter::Parenthesis) if starts_with(&["crate", "super", "in"]) => continue,
            (_, Delimiter::Brace) => ["{", "}"],
            (_, Delimiter::Bracket) => ["[", "]"],
            _ => ["(", ")"],
        };
        kept.extend([open.into()].into_iter().chain(inner).chain([close.into()]));
    }
    kept.retain(|word| word != "pub");
    kept.pop_if(|last| last == ",");
    kept
}

/// FNV-1a, since the standard library's hash may change with the compiler.
fn hash(text: &str) -> u64 {
    text.bytes()
        .fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

fn sources(path: &Path) -> Vec<PathBuf> {
    match path.extension() {
        Some(extension) if extension == "rs" => vec![path.to_owned()],
        _ => children(path).flat_map(|child| sources(&child)).collect(),
    }
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path())
}
