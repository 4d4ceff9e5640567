//! postcard, by a schema in place of Rust's types.

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::schema::{Name, Schema, Type};
use crate::value::Value;

/// Far more than any stored type has. Only nonsense could go deeper, and must not use up the stack.
const MOST_DEPTH: u32 = 64;

/// The value must take all of the bytes.
pub fn read(schema: &Schema, of: &Type, bytes: &[u8]) -> Result<Value> {
    let mut reader = Reader { schema, rest: bytes };
    let value = reader.value(of, 0)?;
    ensure!(reader.rest.is_empty(), "{} bytes are left over", reader.rest.len());
    Ok(value)
}

/// The value must have just the fields that the schema has, in any order.
pub fn write(schema: &Schema, of: &Type, value: &Value) -> Result<Vec<u8>> {
    let mut writer = Writer { schema, bytes: Vec::new() };
    writer.value(of, value).map(|()| writer.bytes)
}

struct Reader<'a> {
    schema: &'a Schema,
    rest: &'a [u8],
}

impl Reader<'_> {
    fn value(&mut self, of: &Type, depth: u32) -> Result<Value> {
        ensure!(depth < MOST_DEPTH, "it is nested too deeply");
        let inner = |reader: &mut Self, of| reader.value(of, depth + 1);
        Ok(match of {
            Type::Bool => Value::Bool(self.take()?),
            Type::Byte => Value::Number(self.take::<u8>()?.into()),
            Type::Unsigned(_) => Value::Number(self.take::<u64>()?.into()),
            Type::Signed(_) => Value::Number(self.take::<i64>()?.into()),
            Type::Bytes => self.take().and_then(|len| self.bytes(len))?,
            Type::Fixed(len) => self.bytes(*len)?,
            Type::Optional(of) => match self.take()? {
                true => Value::Optional(Some(inner(self, of)?.into())),
                false => Value::Optional(None),
            },
            Type::Sequence(of) => {
                let len = self.take::<usize>()?;
                ensure!(len <= self.rest.len(), "it is cut short");
                Value::List((0..len).map(|_| inner(self, of)).collect::<Result<_>>()?)
            }
            Type::Tuple(parts) => {
                Value::List(parts.iter().map(|of| inner(self, of)).collect::<Result<_>>()?)
            }
            Type::Named(name) => {
                let shapes = self.schema.shapes(name)?;
                let index = shapes[0].variant.map(|_| self.take::<u32>()).transpose()?;
                let shape = shapes.iter().find(|it| it.variant.map(|it| it.0) == index);
                let shape = shape.with_context(|| format!("{name} has no such variant"))?;
                let fields = shape.fields.iter().map(|(label, of)| Ok((*label, inner(self, of)?)));
                let fields = fields.collect::<Result<_>>()?;
                Value::Fields { of: name, variant: shape.variant.map(|it| it.1), fields }
            }
        })
    }

    fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest)?;
        self.rest = rest;
        Ok(value)
    }

    fn bytes(&mut self, len: usize) -> Result<Value> {
        Ok(Value::Bytes(self.rest.split_off(..len).context("it is cut short")?.into()))
    }
}

struct Writer<'a> {
    schema: &'a Schema,
    bytes: Vec<u8>,
}

impl Writer<'_> {
    fn value(&mut self, of: &Type, value: &Value) -> Result<()> {
        match (of, value) {
            (Type::Fixed(len), Value::Zero) => self.bytes.extend(vec![0; *len]),
            (Type::Tuple(parts), Value::Zero) => {
                parts.iter().try_for_each(|of| self.value(of, value))?
            }
            (Type::Named(name), Value::Zero) => {
                let shape = &self.schema.shapes(name)?[0];
                ensure!(shape.variant.is_none(), "{name} has no zero: name a variant");
                shape.fields.iter().try_for_each(|(_, of)| self.value(of, value))?
            }
            (_, Value::Zero) | (Type::Optional(_), Value::Optional(None)) => self.put(0u8)?,
            (Type::Bool, Value::Bool(it)) => self.put(it)?,
            (Type::Byte, &Value::Number(it)) => self.put(u8::try_from(it)?)?,
            (Type::Unsigned(bits), &Value::Number(it)) if it >> bits == 0 => self.put(it as u64)?,
            (Type::Signed(bits), &Value::Number(it)) if matches!(it >> (bits - 1), 0 | -1) => {
                self.put(it as i64)?
            }
            (Type::Bytes, Value::Bytes(it)) => self.put(it)?,
            (Type::Fixed(len), Value::Bytes(it)) if it.len() == *len => self.bytes.extend(it),
            (Type::Optional(of), Value::Optional(Some(it))) => {
                self.put(true).and_then(|()| self.value(of, it))?
            }
            (Type::Sequence(of), Value::List(list)) => {
                self.put(list.len())?;
                list.iter().try_for_each(|it| self.value(of, it))?
            }
            (Type::Tuple(parts), Value::List(list)) if parts.len() == list.len() => {
                parts.iter().zip(list).try_for_each(|(of, it)| self.value(of, it))?
            }
            (Type::Named(name), Value::Fields { variant, fields, .. }) => {
                self.fields(name, *variant, fields)?
            }
            _ => bail!("{of:?} is wanted, not {:.200}", format!("{value:?}")),
        }
        Ok(())
    }

    fn fields(&mut self, name: Name, variant: Option<Name>, given: &[(Name, Value)]) -> Result<()> {
        let title = || variant.map_or(name.into(), |variant| format!("{name}::{variant}"));
        let shapes = self.schema.shapes(name)?;
        let shape = shapes.iter().find(|it| it.variant.map(|it| it.1) == variant);
        let shape = shape.with_context(|| format!("{} is gone", title()))?;
        shape.variant.map(|(index, _)| self.put(index)).transpose()?;
        for (label, of) in &shape.fields {
            let field = given.iter().find(|it| it.0 == *label);
            let (_, value) = field.with_context(|| format!("{}.{label} is new", title()))?;
            self.value(of, value).with_context(|| format!("{}.{label}", title()))?;
        }
        match given.iter().find(|it| shape.fields.iter().all(|field| field.0 != it.0)) {
            Some((label, _)) => bail!("{}.{label} is gone", title()),
            None => Ok(()),
        }
    }

    fn put(&mut self, value: impl Serialize) -> Result<()> {
        Ok(postcard::to_io(&value, &mut self.bytes).map(drop)?)
    }
}
