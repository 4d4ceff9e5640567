//! The types of a format, from its files.
//!
//! ```text
//! Span(start: Addr, end: Addr)     a struct, whose fields are numbered if they have no names
//! Backing 1 File(FileId, u64)      a variant, after its index
//! T?  [T]  (T, U)                  an option, a sequence or map, a tuple
//! Mark'                            the second type of that name
//! ```
//!
//! The files of formats 1 and 2 do not tell types of one name apart. Beside them, each line of
//! `NAME.namesakes.txt` takes the place of the one that is the same but for its primes.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, bail, ensure};

/// The format, name and text of each.
pub const FILES: &[(u32, &str, &str)] = include!(concat!(env!("OUT_DIR"), "/files.rs"));
const NAMESAKES: &str = ".namesakes";

pub type Name = &'static str;

#[derive(Debug, PartialEq)]
pub enum Type {
    Bool,
    /// Only a byte is written as it is. The others are of variable length.
    Byte,
    Unsigned(u32),
    Signed(u32),
    /// A string too.
    Bytes,
    /// So many, with no length before them: an array of bytes, or a float.
    Fixed(usize),
    Optional(Box<Type>),
    Sequence(Box<Type>),
    Tuple(Vec<Type>),
    Named(Name),
}

/// A struct, or one variant of an enum.
pub struct Shape {
    /// With its index.
    pub variant: Option<(u32, Name)>,
    pub fields: Vec<(Name, Type)>,
}

#[derive(Default)]
pub struct Schema {
    pub types: BTreeMap<Name, Vec<Shape>>,
}

impl Schema {
    pub fn of(format: u32, file: Name) -> Result<&'static Schema> {
        static ALL: LazyLock<BTreeMap<(u32, Name), Result<Schema>>> = LazyLock::new(|| {
            let files = FILES.iter().filter(|it| !it.1.ends_with(NAMESAKES));
            files.map(|&(format, file, _)| ((format, file), Schema::parse(format, file))).collect()
        });
        match ALL.get(&(format, file)) {
            Some(Ok(schema)) => Ok(schema),
            Some(Err(error)) => bail!("formats/{format}/{file}.txt: {error:#}"),
            None => bail!("there is no formats/{format}/{file}.txt"),
        }
    }

    pub fn shapes(&self, name: Name) -> Result<&[Shape]> {
        Ok(self.types.get(name).with_context(|| format!("there is no type {name}"))?)
    }

    fn parse(format: u32, file: Name) -> Result<Schema> {
        let namesakes = lines(format, &format!("{file}{NAMESAKES}"));
        let namesakes = BTreeMap::from_iter(namesakes.map(|it| (it.replace('\'', ""), it)));
        let mut schema = Schema::default();
        let is_type = |line: &Name| !line.starts_with("const ") && !line.starts_with("saved: ");
        for line in lines(format, file).filter(is_type) {
            schema.add(namesakes.get(line).unwrap_or(&line)).context(line)?;
        }
        Ok(schema)
    }

    fn add(&mut self, line: Name) -> Result<()> {
        let (head, fields) =
            line.strip_suffix(')').and_then(|it| it.split_once('(')).context("no fields")?;
        let (name, variant) = match Vec::from_iter(head.split(' '))[..] {
            [name, index, variant] => (name, Some((index.parse()?, variant))),
            _ => (head, None),
        };
        let field = |(place, text): (usize, Name)| {
            let (label, text) = text.split_once(": ").unwrap_or_else(|| (numeral(place), text));
            Ok((label, Type::parse(text)?))
        };
        let fields = split(fields).enumerate().map(field).collect::<Result<_>>()?;
        let shapes = self.types.entry(name).or_default();
        let is_sibling = |it: &Shape| it.variant.zip(variant).is_some_and(|(a, b)| a.0 != b.0);
        ensure!(shapes.iter().all(is_sibling), "two types have this name: generate the file again");
        shapes.push(Shape { variant, fields });
        Ok(())
    }
}

impl Type {
    pub fn parse(text: Name) -> Result<Type> {
        let within = |open, close| text.strip_prefix(open)?.strip_suffix(close);
        if let Some(inner) = text.strip_suffix('?') {
            return Ok(Type::Optional(Type::parse(inner)?.into()));
        } else if let Some(element) = within('[', ']').filter(|it| *it != "u8") {
            return Ok(Type::Sequence(Type::parse(element)?.into()));
        } else if let Some(parts) = within('(', ')') {
            let parts = split(parts).map(Type::parse).collect::<Result<Vec<_>>>()?;
            let is_array = parts.iter().all(|it| *it == Type::Byte);
            return Ok(if is_array { Type::Fixed(parts.len()) } else { Type::Tuple(parts) });
        }
        Ok(match text {
            "unit" => Type::Fixed(0),
            "bool" => Type::Bool,
            "u8" => Type::Byte,
            "u16" | "u32" | "u64" => Type::Unsigned(text[1..].parse()?),
            "i16" | "i32" | "i64" => Type::Signed(text[1..].parse()?),
            "f32" => Type::Fixed(4),
            "f64" => Type::Fixed(8),
            "string" | "str" | "byte_buf" | "bytes" | "[u8]" => Type::Bytes,
            _ if text.starts_with(char::is_uppercase) => Type::Named(text),
            _ => return Err(anyhow!("{text} is no type that can be converted")),
        })
    }
}

/// There are none if the file is missing.
pub fn lines(format: u32, file: &str) -> impl Iterator<Item = Name> + use<> {
    FILES.iter().find(|it| (it.0, it.1) == (format, file)).map_or("", |it| it.2).lines()
}

/// The label of a field that has no name.
pub fn numeral(place: usize) -> Name {
    ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"][place]
}

/// At the commas that are within no brackets.
fn split(list: Name) -> impl Iterator<Item = Name> {
    let mut depth = 0;
    let is_separator = move |letter| {
        depth += i32::from("([".contains(letter)) - i32::from(")]".contains(letter));
        letter == ',' && depth == 0
    };
    list.split(is_separator).map(str::trim).filter(|it| !it.is_empty())
}
