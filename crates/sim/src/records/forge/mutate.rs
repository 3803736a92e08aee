//! Changes one field of any record, or invents a record, knowing nothing but its serde description.
//!
//! Random bytes name nothing and are refused at once. So new values come mostly from the records that
//! were studied: another device's key, another upload's id, an earlier epoch.

use std::collections::BTreeMap;

use cranny_format::{decode, encode};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use serde::{Serialize, Serializer, de::DeserializeOwned, ser::SerializeTuple};
use serde_reflection::{
    ContainerFormat, Format, Named, Registry, Samples, Tracer, TracerConfig, Value, VariantFormat,
};

use crate::SimRng;

/// A changed record may be the same, or may not parse or fit. This many tries find one that will do.
const TRIES: usize = 100;

/// How a type is laid out.
pub(super) struct Shape {
    /// Values under one label can stand in for each other: a type's name, or else a field's.
    label: String,
    layout: Layout,
}

enum Layout {
    /// A number, a flag, a string or some bytes, with a sample.
    Leaf(Value),
    Option(Box<Shape>),
    /// Any number of items, each of one shape or, in a map, of two.
    List(Vec<Shape>),
    Fields(Vec<(String, Shape)>),
    Choice(Vec<(String, Shape)>),
}

/// The values that have been seen, by label.
#[derive(Default)]
struct Pool(BTreeMap<String, Vec<Value>>);

/// Makes records out of the parts of others.
pub(super) struct Mutator {
    rng: SimRng,
    /// One for each record that was studied.
    pools: Vec<Pool>,
    /// The record that the last part was taken from. Parts that belong together often come together.
    focus: Option<usize>,
}

impl Shape {
    /// Describes `T`. `enums` must trace every enum that it holds.
    pub fn of<T: DeserializeOwned>(enums: impl Fn(&mut Tracer)) -> Self {
        // A signature is the only byte string whose length is checked.
        let config = TracerConfig::default().default_byte_buf_value(vec![0; 64]);
        let mut tracer = Tracer::new(config.default_string_value("forged".into()));
        enums(&mut tracer);
        let (format, _) = tracer.trace_simple_type::<T>().expect("the record can be described");
        Self::new("", &format, &tracer.registry().expect("every enum is traced"))
    }

    fn new(field: &str, format: &Format, registry: &Registry) -> Self {
        let part = |format: &Format| Self::new(field, format, registry);
        let layout = match format {
            Format::TypeName(name) => {
                return Self { label: name.clone(), layout: container(name, registry) };
            }
            Format::Option(inner) => Layout::Option(part(inner).into()),
            Format::Seq(item) => Layout::List(vec![part(item)]),
            Format::Map { key, value } => Layout::List(vec![part(key), part(value)]),
            Format::Tuple(formats) => unnamed(field, formats, registry),
            Format::TupleArray { content, size } if **content == Format::U8 => {
                Layout::Leaf(Value::Seq(vec![Value::U8(0); *size]))
            }
            Format::TupleArray { content, size } => {
                unnamed(field, &vec![(**content).clone(); *size], registry)
            }
            Format::Unit => Layout::Leaf(Value::Unit),
            Format::Bool => Layout::Leaf(Value::Bool(false)),
            Format::U8 => Layout::Leaf(Value::U8(0)),
            Format::U16 => Layout::Leaf(Value::U16(0)),
            Format::U32 => Layout::Leaf(Value::U32(0)),
            Format::U64 => Layout::Leaf(Value::U64(0)),
            Format::I64 => Layout::Leaf(Value::I64(0)),
            Format::Str => Layout::Leaf(Value::Str("forged".into())),
            Format::Bytes => Layout::Leaf(Value::Bytes(vec![0; 64])),
            other => unimplemented!("no record has held a {other:?} so far"),
        };
        Self { label: format!("{field}: {format:?}"), layout }
    }
}

fn container(name: &str, registry: &Registry) -> Layout {
    match &registry[name] {
        ContainerFormat::UnitStruct => Layout::Leaf(Value::Unit),
        ContainerFormat::NewTypeStruct(inner) => Shape::new(name, inner, registry).layout,
        ContainerFormat::TupleStruct(formats) => unnamed(name, formats, registry),
        ContainerFormat::Struct(fields) => named(fields, registry),
        ContainerFormat::Enum(variants) => {
            let variant = |Named { name, value }: &Named<VariantFormat>| {
                let shape = |layout| Shape { label: format!("::{name}"), layout };
                let shape = match value {
                    VariantFormat::NewType(inner) => Shape::new(name, inner, registry),
                    VariantFormat::Tuple(formats) => shape(unnamed(name, formats, registry)),
                    VariantFormat::Struct(fields) => shape(named(fields, registry)),
                    _ => shape(Layout::Leaf(Value::Unit)),
                };
                (name.clone(), shape)
            };
            Layout::Choice(variants.values().map(variant).collect())
        }
    }
}

fn named(fields: &[Named<Format>], registry: &Registry) -> Layout {
    let field = |it: &Named<Format>| (it.name.clone(), Shape::new(&it.name, &it.value, registry));
    Layout::Fields(fields.iter().map(field).collect())
}

fn unnamed(field: &str, formats: &[Format], registry: &Registry) -> Layout {
    let part = |(at, format): (usize, _)| (at.to_string(), Shape::new(field, format, registry));
    Layout::Fields(formats.iter().enumerate().map(part).collect())
}

impl Pool {
    fn add(&mut self, shape: &Shape, value: &Value) {
        self.0.entry(shape.label.clone()).or_default().push(value.clone());
        match (&shape.layout, value) {
            (Layout::Option(inner), Value::Option(Some(value))) => self.add(inner, value),
            (Layout::List(item), Value::Seq(values)) => {
                item.iter().cycle().zip(values).for_each(|(shape, value)| self.add(shape, value));
            }
            (Layout::Fields(fields), Value::Seq(values)) => {
                fields.iter().zip(values).for_each(|((_, shape), value)| self.add(shape, value));
            }
            (Layout::Choice(variants), Value::Variant(at, value)) => {
                self.add(&variants[*at as usize].1, value);
            }
            _ => {}
        }
    }
}

impl Mutator {
    pub fn new(rng: SimRng) -> Self {
        Self { rng, pools: Vec::new(), focus: None }
    }

    /// Remembers every part of a record.
    pub fn study(&mut self, shape: &Shape, record: &impl Serialize) {
        let mut pool = Pool::default();
        pool.add(shape, &value_of(record));
        self.pools.push(pool);
    }

    /// Changes one field so that the record still `fits`, and says which.
    pub fn change<T>(
        &mut self,
        shape: &Shape,
        record: &T,
        fits: impl Fn(&T) -> bool,
    ) -> Option<(T, String)>
    where
        T: Serialize + DeserializeOwned + PartialEq,
    {
        let original = value_of(record);
        (0..TRIES).find_map(|_| {
            self.focus = None;
            let mut value = original.clone();
            let path = self.mutate(shape, &mut value);
            let changed =
                parse(shape, &value).filter(|it| !path.is_empty() && it != record && fits(it));
            Some((changed?, path))
        })
    }

    /// Invents any variant of an enum that `fits`, whether or not one has been seen, and says which.
    pub fn invent<T: DeserializeOwned>(
        &mut self,
        shape: &Shape,
        fits: impl Fn(&T) -> bool,
    ) -> Option<(T, String)> {
        let Layout::Choice(variants) = &shape.layout else { return None };
        (0..TRIES).find_map(|_| {
            self.focus = None;
            let at = self.rng.random_range(0..variants.len());
            let (name, inner) = &variants[at];
            let value =
                if self.rng.random_ratio(1, 4) { self.draw(inner) } else { self.build(inner) };
            Some((
                parse(shape, &Value::Variant(at as u32, value.into())).filter(&fits)?,
                name.clone(),
            ))
        })
    }

    fn mutate(&mut self, shape: &Shape, value: &mut Value) -> String {
        // An id that is changed in part names nothing, and small records are mostly ids.
        let is_small = matches!(&shape.layout, Layout::Fields(fields) if fields.len() <= 2);
        let descends = self.rng.random_bool(if is_small { 0.5 } else { 0.9 });
        match (&shape.layout, &mut *value) {
            (Layout::Fields(fields), Value::Seq(values)) if descends && !fields.is_empty() => {
                let at = self.rng.random_range(0..fields.len());
                format!(".{}{}", fields[at].0, self.mutate(&fields[at].1, &mut values[at]))
            }
            (Layout::Option(inner), Value::Option(Some(value))) if descends => {
                self.mutate(inner, value)
            }
            (Layout::Choice(variants), Value::Variant(at, value)) if descends => {
                let (name, inner) = &variants[*at as usize];
                format!("::{name}{}", self.mutate(inner, value))
            }
            (Layout::List(item), Value::Seq(values)) => self.mutate_list(item, values),
            (Layout::Leaf(_), _) if self.rng.random() => {
                self.nudge(value);
                String::new()
            }
            _ => {
                *value = self.draw(shape);
                String::new()
            }
        }
    }

    fn mutate_list(&mut self, item: &[Shape], values: &mut Vec<Value>) -> String {
        let (width, count) = (item.len(), values.len() / item.len());
        // The fields of an item are as much worth changing as those of the record.
        let ways = match &item[0].layout {
            Layout::Fields(fields) => 4 + fields.len(),
            Layout::Choice(_) => 20,
            _ => 6,
        };
        match if count == 0 { 0 } else { self.rng.random_range(0..ways) } {
            0 => {
                values.extend(item.iter().map(|shape| self.draw(shape)));
                " + one".into()
            }
            1 => {
                let at = width * self.rng.random_range(0..count);
                values.drain(at..at + width);
                " - one".into()
            }
            2 => {
                values.clear();
                " - all".into()
            }
            _ => {
                let at = self.rng.random_range(0..values.len());
                format!("[]{}", self.mutate(&item[at % width], &mut values[at]))
            }
        }
    }

    /// Takes a value that has been seen or, now and then, builds one.
    fn draw(&mut self, shape: &Shape) -> Value {
        let has = |at: &usize| self.pools[*at].0.contains_key(&shape.label);
        let focus = self.focus.filter(|at| has(at) && self.rng.random_ratio(7, 8));
        let at = focus.or_else(|| (0..self.pools.len()).filter(has).choose(&mut self.rng));
        self.focus = at.or(self.focus);
        let value = at.and_then(|at| self.pools[at].0[&shape.label].choose(&mut self.rng)).cloned();
        value.filter(|_| self.rng.random_ratio(7, 8)).unwrap_or_else(|| self.build(shape))
    }

    fn build(&mut self, shape: &Shape) -> Value {
        match &shape.layout {
            Layout::Leaf(sample) => {
                let mut value = sample.clone();
                self.nudge(&mut value);
                value
            }
            Layout::Option(inner) => {
                Value::Option(self.rng.random::<bool>().then(|| self.draw(inner).into()))
            }
            Layout::List(item) => {
                let count = *[0, 1, 1, 1, 2, 3].choose(&mut self.rng).expect("there are counts");
                let shapes = item.iter().cycle().take(count * item.len());
                Value::Seq(shapes.map(|shape| self.draw(shape)).collect())
            }
            Layout::Fields(fields) => {
                Value::Seq(fields.iter().map(|(_, shape)| self.draw(shape)).collect())
            }
            Layout::Choice(variants) => {
                let at = self.rng.random_range(0..variants.len());
                Value::Variant(at as u32, self.draw(&variants[at].1).into())
            }
        }
    }

    /// Moves a number a little, and replaces bytes. A count of billions would only stall the checkers.
    fn nudge(&mut self, value: &mut Value) {
        let step = *[-40, -1, 0, 1, 1, 2, 12].choose(&mut self.rng).expect("there are steps");
        match value {
            Value::Bool(flag) => *flag ^= self.rng.random_ratio(2, 3),
            Value::U8(number) => *number = number.saturating_add_signed(step),
            Value::U16(number) => *number = number.saturating_add_signed(step.into()),
            Value::U32(number) => *number = number.saturating_add_signed(step.into()),
            Value::U64(number) => *number = number.saturating_add_signed(step.into()),
            Value::I64(number) => *number = number.saturating_add(step.into()),
            Value::Str(text) => text.push('x'),
            Value::Bytes(bytes) => self.rng.fill(&mut bytes[..]),
            Value::Seq(bytes) => bytes.fill_with(|| Value::U8(self.rng.random())),
            _ => {}
        }
    }
}

fn value_of(record: &impl Serialize) -> Value {
    let traced = Tracer::new(TracerConfig::default()).trace_value(&mut Samples::new(), record);
    traced.expect("the record can be described").1
}

fn parse<T: DeserializeOwned>(shape: &Shape, value: &Value) -> Option<T> {
    decode(&encode(&Typed(shape, value))).ok()
}

/// A value that is encoded as its type would be. The encoding names no field, so none is named here.
struct Typed<'a>(&'a Shape, &'a Value);

/// The parts of a record, or of one item of a list.
struct Parts<'a>(Vec<Typed<'a>>);

impl Serialize for Typed<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match (&self.0.layout, self.1) {
            (Layout::Option(inner), Value::Option(value)) => {
                value.as_ref().map(|value| Typed(inner, value)).serialize(to)
            }
            (Layout::List(item), Value::Seq(values)) => {
                let items = values.chunks(item.len());
                to.collect_seq(items.map(|values| Parts::of(item.iter(), values)))
            }
            (Layout::Fields(fields), Value::Seq(values)) => {
                Parts::of(fields.iter().map(|(_, shape)| shape), values).serialize(to)
            }
            (Layout::Choice(variants), Value::Variant(at, value)) => {
                to.serialize_newtype_variant("", *at, "", &Typed(&variants[*at as usize].1, value))
            }
            (_, Value::Seq(bytes)) => Parts::of(std::iter::repeat(self.0), bytes).serialize(to),
            (_, Value::Bool(flag)) => flag.serialize(to),
            (_, Value::U8(number)) => number.serialize(to),
            (_, Value::U16(number)) => number.serialize(to),
            (_, Value::U32(number)) => number.serialize(to),
            (_, Value::U64(number)) => number.serialize(to),
            (_, Value::I64(number)) => number.serialize(to),
            (_, Value::Str(text)) => text.serialize(to),
            (_, Value::Bytes(bytes)) => to.serialize_bytes(bytes),
            _ => to.serialize_unit(),
        }
    }
}

impl<'a> Parts<'a> {
    fn of(shapes: impl Iterator<Item = &'a Shape>, values: &'a [Value]) -> Self {
        Self(shapes.zip(values).map(|(shape, value)| Typed(shape, value)).collect())
    }
}

impl Serialize for Parts<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|part| tuple.serialize_element(part))?;
        tuple.end()
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, time::Duration};

    use rand::SeedableRng;
    use serde::Deserialize;

    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Record {
        owner: [u8; 4],
        counts: BTreeMap<String, u32>,
        wait: Option<Duration>,
        notes: Vec<Note>,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Note {
        Plain,
        Flag(bool),
        About { owner: [u8; 4] },
    }

    fn shape<T: DeserializeOwned>() -> Shape {
        Shape::of::<T>(|tracer| drop(tracer.trace_simple_type::<Note>()))
    }

    fn studied() -> (Mutator, Record) {
        let (counts, wait) = ([("a".into(), 1)].into(), Some(Duration::from_secs(3)));
        let record = Record { owner: [7; 4], counts, wait, notes: vec![Note::Flag(true)] };
        let mut mutator = Mutator::new(SimRng::seed_from_u64(0));
        mutator.study(&shape::<Record>(), &record);
        (mutator, record)
    }

    #[test]
    fn each_change_is_to_one_field_and_every_field_is_changed() {
        let ((mut mutator, old), shape) = (studied(), shape::<Record>());
        let changed = (0..200).map(|_| {
            let (new, _) = mutator.change(&shape, &old, |_| true).unwrap();
            let same = [
                new.owner == old.owner,
                new.counts == old.counts,
                new.wait == old.wait,
                new.notes == old.notes,
            ];
            assert_eq!(same.iter().filter(|same| !**same).count(), 1, "{new:?}");
            same
        });
        assert_eq!(changed.collect::<BTreeSet<_>>().len(), 4);
    }

    #[test]
    fn unseen_variants_are_invented_out_of_values_that_were_seen() {
        let ((mut mutator, record), shape) = (studied(), shape::<Note>());
        let notes =
            Vec::from_iter((0..50).map(|_| mutator.invent::<Note>(&shape, |_| true).unwrap().0));
        assert!(notes.contains(&Note::Plain));
        assert!(notes.contains(&Note::About { owner: record.owner }));
    }
}
