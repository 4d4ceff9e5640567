//! Describes how types are serialized, to notice when a saved format changes.
//!
//! The types are made to deserialize from nothing, again and again, until every variant of every
//! enum has had its turn. Each says what it expects as it goes.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, iter};

use serde::Deserializer;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use crate::repository;

/// One line for each struct, each variant, and each constant that saved data relies on.
#[derive(Default)]
pub struct Format {
    lines: BTreeSet<String>,
    /// By enum: how many turns its variants have had, and how many of them there are.
    turns: BTreeMap<&'static str, (usize, usize)>,
    /// The types that are being read, so that one that contains itself comes to an end.
    open: Vec<&'static str>,
    /// The types that have each name, in the order in which they were met.
    namesakes: BTreeMap<&'static str, Vec<&'static str>>,
}

impl Format {
    pub fn of<T: DeserializeOwned>(mut self) -> Format {
        self.turns.clear();
        loop {
            let mut name = String::new();
            T::deserialize(Tracer { format: &mut self, name: &mut name })
                .expect("it takes any values");
            self.lines.insert(format!("saved: {name}"));
            if self.turns.values().all(|(turns, variants)| turns >= variants) {
                return self;
            }
        }
    }

    pub fn constant(mut self, name: &str, value: impl std::fmt::Debug) -> Format {
        self.lines.insert(format!("const {name} = {value:?}"));
        self
    }

    /// Compares it with `formats/VERSION/NAME.txt`, which it writes if this version is new.
    pub fn check(self, version: u32, name: &str) {
        let directory = repository().join(format!("formats/{version}"));
        let path = directory.join(name).with_extension("txt");
        let Ok(recorded) = fs::read_to_string(&path) else {
            let text = String::from_iter(self.lines.iter().map(|line| format!("{line}\n")));
            fs::create_dir_all(&directory).and_then(|()| fs::write(&path, text)).unwrap();
            panic!("{} was missing, and has been written: commit it", path.display());
        };
        let recorded = BTreeSet::from_iter(recorded.lines().map(String::from));
        let (gone, new) = (&recorded - &self.lines, &self.lines - &recorded);
        assert!(
            gone.is_empty() && new.is_empty(),
            "the checkpoint format has changed, from {gone:#?} to {new:#?}\nRaise CHECKPOINT_FORMAT; \
             or, if no release has format {version} yet, delete {}. Then run this twice, and \
             `cargo test -p tessellate-formats` for the steps that older jobs need.",
            path.display()
        );
    }
}

/// Reads one value, and leaves the name of its type.
struct Tracer<'a> {
    format: &'a mut Format,
    name: &'a mut String,
}

/// The fields or elements of one value.
struct Parts<'a> {
    format: &'a mut Format,
    count: usize,
    names: Vec<String>,
}

impl Parts<'_> {
    fn read<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let mut name = String::new();
        let value = seed.deserialize(Tracer { format: self.format, name: &mut name })?;
        self.names.push(name);
        Ok(value)
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        (self.names.len() < self.count).then(|| self.read(seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.read(seed)
    }
}

impl Format {
    /// Returns the names of the parts too, each after its label if it has one.
    fn parts<T>(
        &mut self,
        count: usize,
        labels: &[&str],
        visit: impl FnOnce(&mut Parts) -> Result<T, Error>,
    ) -> Result<(T, String), Error> {
        let mut parts = Parts { format: self, count, names: Vec::new() };
        let value = visit(&mut parts)?;
        let labels =
            labels.iter().map(|label| format!("{label}: ")).chain(iter::repeat(String::new()));
        let names = Vec::from_iter(labels.zip(parts.names).map(|(label, name)| label + &name));
        Ok((value, names.join(", ")))
    }

    /// With a prime for each other type of that name that came before it.
    fn name_of<T>(&mut self, name: &'static str) -> String {
        let known = self.namesakes.entry(name).or_default();
        let place = known.iter().position(|it| *it == type_name::<T>()).unwrap_or_else(|| {
            known.push(type_name::<T>());
            known.len() - 1
        });
        name.to_owned() + &"'".repeat(place)
    }

    /// Records a struct or a variant.
    fn define<'de, V: Visitor<'de>>(
        &mut self,
        name: &str,
        count: usize,
        labels: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.open.push(type_name::<V::Value>());
        let (value, fields) = self.parts(count, labels, |parts| visitor.visit_seq(parts))?;
        self.record(name, &fields);
        self.open.pop();
        Ok(value)
    }

    fn record(&mut self, name: &str, fields: &str) {
        if !self.is_recursing() {
            self.lines.insert(format!("{name}({fields})"));
        }
    }

    /// Then collections are left empty.
    fn is_recursing(&self) -> bool {
        BTreeSet::from_iter(&self.open).len() < self.open.len()
    }
}

macro_rules! simple {
    ($($method:ident $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.name = stringify!($method).replace("deserialize_", "");
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    // Numbers are not zero, which some types refuse.
    simple! {
        deserialize_u8 visit_u8(1); deserialize_u16 visit_u16(1); deserialize_u32 visit_u32(1);
        deserialize_u64 visit_u64(1); deserialize_u128 visit_u128(1); deserialize_i8 visit_i8(1);
        deserialize_i16 visit_i16(1); deserialize_i32 visit_i32(1); deserialize_i64 visit_i64(1);
        deserialize_f32 visit_f32(1.0); deserialize_f64 visit_f64(1.0); deserialize_bool visit_bool(true);
        deserialize_char visit_char('a'); deserialize_str visit_str(""); deserialize_string visit_str("");
        deserialize_bytes visit_bytes(&[]); deserialize_byte_buf visit_bytes(&[]); deserialize_unit visit_unit();
    }

    serde::forward_to_deserialize_any! { identifier ignored_any unit_struct }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} cannot be described", type_name::<V::Value>())))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.format.is_recursing() {
            return visitor.visit_none();
        }
        let value = visitor.visit_some(Tracer { format: self.format, name: self.name });
        self.name.push('?');
        value
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.format.is_recursing());
        let (value, element) = self.format.parts(count, &[], |parts| visitor.visit_seq(parts))?;
        *self.name = format!("[{element}]");
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!self.format.is_recursing());
        let (value, entry) = self.format.parts(count, &[], |parts| visitor.visit_map(parts))?;
        *self.name = format!("[({entry})]");
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, fields) = self.format.parts(len, &[], |parts| visitor.visit_seq(parts))?;
        *self.name = format!("({fields})");
        Ok(value)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        *self.name = self.format.name_of::<V::Value>(name);
        self.format.define(self.name, len, &[], visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        *self.name = self.format.name_of::<V::Value>(name);
        self.format.define(self.name, fields.len(), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        *self.name = self.format.name_of::<V::Value>(name);
        let mut index = 0;
        // The other kind of string cannot be made on Linux.
        if name != "OsString" && !self.format.is_recursing() {
            let turns =
                self.format.turns.entry(type_name::<V::Value>()).or_insert((0, variants.len()));
            index = turns.0 % variants.len();
            turns.0 += 1;
        }
        let name = format!("{} {index} {}", self.name, variants[index]);
        visitor.visit_enum(Variant { format: self.format, index: index as u32, name })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Variant<'a> {
    format: &'a mut Format,
    index: u32,
    name: String,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.format.record(&self.name, "");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let (value, field) = self.format.parts(1, &[], |parts| parts.read(seed))?;
        self.format.record(&self.name, &field);
        Ok(value)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.format.define(&self.name, len, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.format.define(&self.name, fields.len(), fields, visitor)
    }
}
