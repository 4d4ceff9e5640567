//! Stored data as a tree, which a step can change without its types.
//!
//! To ask a value for what it does not have is a mistake in a step, and panics. The tests run every
//! step on every shape that its format allows.

use crate::schema::{Name, numeral};

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// Zero, false, `None` or empty, or a struct or tuple of those: whichever the new type wants.
    Zero,
    Bool(bool),
    Number(i128),
    Bytes(Vec<u8>),
    Optional(Option<Box<Value>>),
    /// A sequence, a map's pairs, or a tuple.
    List(Vec<Value>),
    /// A struct or a variant. Steps choose by `of`, its type in the old format. Those that they make have none.
    Fields {
        of: Name,
        variant: Option<Name>,
        fields: Vec<(Name, Value)>,
    },
}

pub fn structure(fields: impl Into<Vec<(Name, Value)>>) -> Value {
    Value::Fields { of: "", variant: None, fields: fields.into() }
}

/// One whose fields have no names.
pub fn variant(name: Name, parts: impl IntoIterator<Item = Value>) -> Value {
    let fields = parts.into_iter().enumerate().map(|(place, it)| (numeral(place), it)).collect();
    Value::Fields { of: "", variant: Some(name), fields }
}

pub fn some(value: Value) -> Value {
    Value::Optional(Some(value.into()))
}

pub fn text(text: &str) -> Value {
    Value::Bytes(text.into())
}

impl Value {
    /// By fields' names and tuples' places, as in `table.children` or `1.0`.
    pub fn at(&mut self, path: &str) -> &mut Value {
        path.split('.').fold(self, |value, name| match value {
            Value::List(parts) => &mut parts[name.parse::<usize>().expect("a tuple has places")],
            value => {
                let field = value.fields().iter_mut().find(|it| it.0 == name);
                &mut field.unwrap_or_else(|| panic!("there is no field {name}")).1
            }
        })
    }

    pub fn add(&mut self, name: Name, value: Value) {
        assert!(self.fields().iter().all(|it| it.0 != name), "there is a field {name} already");
        self.fields().push((name, value));
    }

    pub fn take(&mut self, name: &str) -> Value {
        let value = std::mem::replace(self.at(name), Value::Zero);
        self.fields().retain(|it| it.0 != name);
        value
    }

    pub fn list(&mut self) -> &mut Vec<Value> {
        let Value::List(list) = self else { panic!("{self:?} is no list") };
        list
    }

    pub fn option(&mut self) -> Option<&mut Value> {
        let Value::Optional(option) = self else { panic!("{self:?} is no option") };
        option.as_deref_mut()
    }

    pub fn is(&self, name: &str) -> bool {
        matches!(self, Value::Fields { variant: Some(variant), .. } if *variant == name)
    }

    fn fields(&mut self) -> &mut Vec<(Name, Value)> {
        let Value::Fields { fields, .. } = self else { panic!("{self:?} has no fields") };
        fields
    }

    /// The innermost first.
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Value)) {
        match self {
            Value::Optional(Some(inner)) => inner.visit(visit),
            Value::List(list) => list.iter_mut().for_each(|it| it.visit(visit)),
            Value::Fields { fields, .. } => fields.iter_mut().for_each(|it| it.1.visit(visit)),
            _ => {}
        }
        visit(self);
    }
}
