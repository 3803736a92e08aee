//! Prints the types of `cranny-api` as TypeScript, in the shapes that serde gives them in JSON.
//!
//! It reads the sources, so those need no attribute. Each name has its module's before it, as in
//! `status.Report`, unless the crate's root exports it.

use std::{collections::BTreeMap, error::Error, fs, path::Path};

use syn::{Attribute, Fields, GenericArgument, Item, PathArguments, Type, UseTree, Visibility};

/// The types that serde does not write as they are declared. The page knows only Unicode paths.
/// A browser's worker sends bytes as they are.
const BY_HAND: [(&str, &str); 3] = [
    ("Bytes", "string | Uint8Array<ArrayBuffer>"),
    ("Duration", "{ secs: number; nanos: number }"),
    ("LocalPath", "string"),
];

fn main() -> Result<(), Box<dyn Error>> {
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("../api/src");
    let read = |name: &str| -> Result<Vec<Item>, Box<dyn Error>> {
        Ok(syn::parse_file(&fs::read_to_string(sources.join(format!("{name}.rs")))?)?.items)
    };
    BY_HAND.iter().for_each(|(name, shape)| println!("export type {name} = {shape};"));
    let mut replies = Vec::new();
    for item in read("lib")? {
        let Item::Mod(declared) = item else { continue };
        let name = declared.ident.to_string();
        let items = read(&name)?;
        let module = Module::of(&items);
        let types = String::from_iter(items.iter().filter_map(|item| module.declare(item)));
        if !matches!(declared.vis, Visibility::Public(_)) {
            print!("{types}");
            continue;
        }
        println!("export namespace {name} {{\n{types}}}");
        if types.contains("type Reply =") {
            replies.push(format!("{{ {}{}: {name}.Reply }}", name[..1].to_uppercase(), &name[1..]));
        }
    }
    println!("export type Reply = {};", replies.join(" | "));
    Ok(())
}

/// What a module's imported names stand for.
struct Module(BTreeMap<String, String>);

impl Module {
    fn of(items: &[Item]) -> Self {
        let mut module = Self(BTreeMap::new());
        for item in items {
            if let Item::Use(import) = item
                && let UseTree::Path(path) = &import.tree
                && path.ident == "crate"
            {
                module.import("", &path.tree);
            }
        }
        module
    }

    fn import(&mut self, from: &str, tree: &UseTree) {
        match tree {
            UseTree::Path(path) => self.import(&format!("{from}{}.", path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.import(from, tree)),
            UseTree::Name(name) => {
                self.0.insert(name.ident.to_string(), format!("{from}{}", name.ident));
            }
            _ => panic!("only plain imports can be followed"),
        }
    }

    fn declare(&self, item: &Item) -> Option<String> {
        let (name, visibility, shape) = match item {
            Item::Struct(it) => (&it.ident, &it.vis, self.fields(&it.fields)),
            Item::Enum(it) => {
                let variants = it.variants.iter().map(|variant| {
                    let name = spelling(variant.ident.to_string(), &it.attrs);
                    match &variant.fields {
                        Fields::Unit => format!("{name:?}"),
                        fields => format!("{{ {name:?}: {} }}", self.fields(fields)),
                    }
                });
                (&it.ident, &it.vis, Vec::from_iter(variants).join(" | "))
            }
            _ => return None,
        };
        let is_derived = BY_HAND.iter().all(|(by_hand, _)| name != by_hand);
        (is_derived && matches!(visibility, Visibility::Public(_)))
            .then(|| format!("export type {name} = {shape};\n"))
    }

    fn fields(&self, fields: &Fields) -> String {
        let shapes = fields.iter().map(|field| match &field.ident {
            Some(name) => format!("{name}: {}", self.shape(&field.ty)),
            None => self.shape(&field.ty),
        });
        let shapes = Vec::from_iter(shapes).join(", ");
        match (fields, fields.len()) {
            (Fields::Unit, _) => "null".to_owned(),
            (Fields::Named(_), _) => format!("{{ {shapes} }}"),
            (Fields::Unnamed(_), 1) => shapes,
            (Fields::Unnamed(_), _) => format!("[{shapes}]"),
        }
    }

    fn shape(&self, of: &Type) -> String {
        let path = match of {
            Type::Path(it) => &it.path.segments,
            Type::Array(it) => return format!("Array<{}>", self.shape(&it.elem)),
            Type::Tuple(it) if it.elems.is_empty() => return "null".to_owned(),
            Type::Tuple(it) => {
                let parts = Vec::from_iter(it.elems.iter().map(|part| self.shape(part)));
                return format!("[{}]", parts.join(", "));
            }
            _ => panic!("a message holds only paths, arrays and tuples"),
        };
        let mut arguments = Vec::new();
        if let Some(PathArguments::AngleBracketed(list)) = path.last().map(|it| &it.arguments) {
            for argument in &list.args {
                let GenericArgument::Type(argument) = argument else { continue };
                arguments.push(self.shape(argument));
            }
        }
        let names = path.iter().map(|it| it.ident.to_string()).filter(|name| name != "crate");
        let name = Vec::from_iter(names).join(".");
        match (&*name, &arguments[..]) {
            ("bool", []) => "boolean".to_owned(),
            ("String", []) => "string".to_owned(),
            ("u8" | "u16" | "u32" | "u64" | "usize" | "i64" | "f64" | "NonZeroU64", []) => {
                "number".to_owned()
            }
            ("Box", [inner]) => inner.clone(),
            ("Option", [inner]) => format!("{inner} | null"),
            ("Vec", [inner]) => format!("Array<{inner}>"),
            ("BTreeMap", [key, value]) => format!("Record<{key}, {value}>"),
            ("Result", [good, bad]) => format!("{{ Ok: {good} }} | {{ Err: {bad} }}"),
            _ => self.0.get(&name).cloned().unwrap_or(name),
        }
    }
}

/// A variant's name in JSON.
fn spelling(name: String, attributes: &[Attribute]) -> String {
    let mut lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    if !lists.any(|list| list.tokens.to_string().contains("kebab-case")) {
        return name;
    }
    let letters =
        name.chars().flat_map(|it| it.is_uppercase().then_some('-').into_iter().chain([it]));
    String::from_iter(letters.skip(1)).to_lowercase()
}
