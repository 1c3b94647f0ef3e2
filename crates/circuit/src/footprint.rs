//! What a circuit's slices take in memory.

use serde::{Deserialize, Serialize};

use crate::{Layout, Shape};

/// Upper bounds over a circuit's active slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Whether each slice has a template of its own. If not, nearly all share one.
    pub own_templates: bool,
    /// The variables of a template.
    pub variables: u32,
    /// The distinct gates of a template.
    pub gates: u32,
    /// The links of a slice.
    pub links: u32,
    /// What the circuit itself holds for each template in use, beside the template: a plan for solving it, say.
    pub other_bytes: usize,
}

impl Footprint {
    /// That of a step repeated through every slice: one template, a variable a row, and few gates and links.
    pub fn typical(shape: &Shape) -> Self {
        Footprint { own_templates: false, variables: shape.rows() as u32, gates: 512, links: 16, other_bytes: 0 }
    }

    /// These bounds, raised where `layout` is beyond them.
    #[must_use]
    pub fn covering<F>(self, layout: &Layout<F>) -> Self {
        Footprint {
            variables: self.variables.max(layout.template.variables),
            gates: self.gates.max(layout.template.gates.len() as u32),
            links: self.links.max(layout.links.len() as u32),
            ..self
        }
    }
}
