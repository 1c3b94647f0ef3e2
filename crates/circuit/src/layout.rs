//! Copies between slices.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ark_ff::PrimeField;
use serde::{Deserialize, Serialize};

use crate::{Cell, SliceId, Template, Variable};

/// All that is fixed about one slice.
#[derive(Clone, Debug)]
pub struct Layout<F> {
    /// The gates, and the copies inside the slice. Alike slices share one `Arc`.
    pub template: Arc<Template<F>>,
    /// The cells whose successor is not the template's.
    pub links: Vec<Link>,
}

/// Overrides one cell's successor, to run its cycle through another slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// A cell of this slice.
    pub cell: Cell,
    /// Its successor, in any active slice.
    pub successor: (SliceId, Cell),
}

/// A variable of one slice.
pub type Port = (SliceId, Variable);

/// The copies that carry one value from slice 0's `first`, through each slice's `enters` and `leaves`, to its `last`
/// if it has one.
pub(crate) fn chain_copies(
    active: u32,
    first: Variable,
    last: Option<Variable>,
    [enters, leaves]: [Variable; 2],
) -> impl Iterator<Item = [Port; 2]> {
    let between = (1..active).map(move |slice| [(slice - 1, leaves), (slice, enters)]);
    let end = last.map(|last| [(active - 1, leaves), (0, last)]);
    between.chain([[(0, first), (0, enters)]]).chain(end)
}

/// Lays out one slice for each template, with each pair of `copies` constrained to be equal.
///
/// # Panics
/// If a copy names a slice that has no template, or a variable that is in no row.
pub fn connect<F: PrimeField>(templates: &[Arc<Template<F>>], copies: &[[Port; 2]]) -> Vec<Layout<F>> {
    let classes = classes(copies);
    let ends = ends(templates, classes.iter().flatten());
    let ends = |(slice, variable): Port| {
        *ends[&Arc::as_ptr(&templates[slice as usize])].get(&variable).expect("a copied variable must be in some row")
    };
    let mut layouts: Vec<_> = templates.iter().map(|t| Layout { template: t.clone(), links: Vec::new() }).collect();
    for class in &classes {
        for (&port, &next) in class.iter().zip(class.iter().cycle().skip(1)) {
            layouts[port.0 as usize].links.push(ends(port).link_to(next.0, ends(next)));
        }
    }
    layouts
}

/// The sets of ports that `copies` makes equal, in a fixed order.
fn classes(copies: &[[Port; 2]]) -> Vec<Vec<Port>> {
    let mut neighbours = BTreeMap::<Port, Vec<Port>>::new();
    for &[a, b] in copies {
        neighbours.entry(a).or_default().push(b);
        neighbours.entry(b).or_default().push(a);
    }
    let mut classes = Vec::new();
    while let Some((first, mut frontier)) = neighbours.pop_first() {
        let mut class = vec![first];
        while let Some(port) = frontier.pop() {
            if let Some(more) = neighbours.remove(&port) {
                class.push(port);
                frontier.extend(more);
            }
        }
        classes.push(class);
    }
    classes
}

/// A variable's first and last cell in a template.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    first: Cell,
    last: Cell,
}

impl Ends {
    /// Cuts this variable's cycle after its last cell, and leads it to the first cell of `next`, in `slice`.
    /// Variables are equal if such links lead from each to the next, and from the last back to the first.
    pub fn link_to(self, slice: SliceId, next: Ends) -> Link {
        Link { cell: self.last, successor: (slice, next.first) }
    }
}

impl<F: PrimeField> Template<F> {
    /// The ends of each of these variables that is in some row. It takes one pass over the rows.
    pub fn ends(&self, variables: impl IntoIterator<Item = Variable>) -> BTreeMap<Variable, Ends> {
        let mut is_wanted = vec![false; self.variables as usize];
        variables.into_iter().for_each(|variable| is_wanted[variable as usize] = true);
        let mut ends = BTreeMap::new();
        for (cell, variable) in self.cells().filter(|&(_, variable)| is_wanted[variable as usize]) {
            ends.entry(variable).or_insert(Ends { first: cell, last: cell }).last = cell;
        }
        ends
    }
}

/// The ends of each port's variable, with one pass over each distinct template.
fn ends<'a, F: PrimeField>(
    templates: &[Arc<Template<F>>],
    ports: impl Iterator<Item = &'a Port>,
) -> HashMap<*const Template<F>, BTreeMap<Variable, Ends>> {
    let mut wanted = HashMap::new();
    for &(slice, variable) in ports {
        let template = &templates[slice as usize];
        wanted.entry(Arc::as_ptr(template)).or_insert((template, Vec::new())).1.push(variable);
    }
    wanted.into_iter().map(|(address, (template, variables))| (address, template.ends(variables))).collect()
}
