//! Turns a formula's graph into a list of steps, each of which fills a register with a tile of rows.
//!
//! A step is an input or a whole sum of products, since a sum needs only one reduction however many terms it has.

use std::mem;

use super::Node;
use crate::Scalar;
use crate::interface::program::{Program, Step, Sum, TERMS_MAX, Value};

impl<'a, F: Scalar> Program<'a, F> {
    pub(super) fn new(nodes: &[Node<'a, F>], outputs: &[usize]) -> Self {
        let uses = count_uses(nodes, outputs);
        let mut lowering = Lowering { nodes, sums: vec![None; nodes.len()], uses, values: Vec::new() };
        (0..nodes.len()).for_each(|node| lowering.visit(node));
        let outputs = outputs.iter().map(|&node| lowering.take_register(node)).collect();
        Self::allocate(lowering.values, outputs)
    }

    /// So far each value has a register of its own. Reusing dead ones keeps a long formula in the cache.
    fn allocate(mut values: Vec<Value<'a, F>>, outputs: Vec<usize>) -> Self {
        let mut last_use = vec![0; values.len()];
        for (step, value) in values.iter_mut().enumerate() {
            value.operands().for_each(|&mut operand| last_use[operand] = step);
        }
        outputs.iter().for_each(|&output| last_use[output] = usize::MAX);
        let (mut steps, mut free, mut registers) = (Vec::<Step<F>>::new(), Vec::new(), 0);
        for (step, mut value) in values.into_iter().enumerate() {
            let target = free.pop().unwrap_or(registers);
            registers = registers.max(target + 1);
            for operand in value.operands() {
                let source = mem::replace(operand, steps[*operand].target);
                if last_use[source] == step {
                    last_use[source] = 0;
                    free.push(*operand);
                }
            }
            steps.push(Step { target, value });
        }
        Self { outputs: outputs.iter().map(|&output| steps[output].target).collect(), steps, registers }
    }
}

fn count_uses<F>(nodes: &[Node<F>], outputs: &[usize]) -> Vec<usize> {
    let mut uses = vec![0; nodes.len()];
    outputs.iter().for_each(|&output| uses[output] += 1);
    for (index, node) in nodes.iter().enumerate().rev() {
        if let (1.., &(Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b))) = (uses[index], node) {
            uses[a] += 1;
            uses[b] += 1;
        }
    }
    uses
}

/// Keeps each node as an open sum for as long as it can, and gives it a register when it must.
struct Lowering<'n, 'a, F> {
    nodes: &'n [Node<'a, F>],
    uses: Vec<usize>,
    sums: Vec<Option<Sum<F>>>,
    values: Vec<Value<'a, F>>,
}

impl<'a, F: Scalar> Lowering<'_, 'a, F> {
    fn visit(&mut self, node: usize) {
        let mut sum = match self.nodes[node] {
            _ if self.uses[node] == 0 => return,
            Node::Add(a, b) => self.take(a).plus(self.take(b)),
            Node::Sub(a, b) => {
                let (a, b) = (self.take(a), self.take(b));
                a.plus(self.negate(b))
            }
            Node::Mul(a, b) => self.multiply(a, b),
            // A leaf waits for its first use, so that it holds a register no longer than it must.
            Node::Constant(_) | Node::Input(_) | Node::Geometric { .. } => return,
        };
        if self.uses[node] > 1 || sum.terms() > TERMS_MAX / 2 {
            sum = Sum::of(self.close(sum));
        }
        self.sums[node] = Some(sum);
    }

    fn multiply(&mut self, a: usize, b: usize) -> Sum<F> {
        match (self.nodes[a], self.nodes[b]) {
            (Node::Constant(factor), _) => Sum { scaled: vec![(self.take_register(b), factor)], ..Sum::default() },
            (_, Node::Constant(_)) => self.multiply(b, a),
            _ => Sum { products: vec![[self.take_register(a), self.take_register(b)]], ..Sum::default() },
        }
    }

    fn negate(&mut self, sum: Sum<F>) -> Sum<F> {
        let mut negative = |register| self.close(Sum { subtracted: vec![register], ..Sum::default() });
        Sum {
            products: sum.products.into_iter().map(|[a, b]| [negative(a), b]).collect(),
            scaled: sum.scaled.into_iter().map(|(register, factor)| (register, -factor)).collect(),
            added: sum.subtracted,
            subtracted: sum.added,
            constant: -sum.constant,
        }
    }

    fn take(&mut self, node: usize) -> Sum<F> {
        if let Some(sum) = &self.sums[node] {
            return sum.clone();
        }
        let register = match self.nodes[node] {
            Node::Constant(constant) => return Sum { constant, ..Sum::default() },
            Node::Input(input) => self.emit(Value::Input(input)),
            Node::Geometric { first, ratio } => self.emit(Value::Geometric { first, ratio }),
            Node::Add(..) | Node::Sub(..) | Node::Mul(..) => unreachable!("an operand is visited before its user"),
        };
        self.sums[node].insert(Sum::of(register)).clone()
    }

    fn take_register(&mut self, node: usize) -> usize {
        let sum = self.take(node);
        self.close(sum)
    }

    fn close(&mut self, sum: Sum<F>) -> usize {
        match sum.added[..] {
            [register] if sum.terms() == 1 && sum.constant.is_zero() => register,
            _ => self.emit(Value::Sum(sum)),
        }
    }

    fn emit(&mut self, value: Value<'a, F>) -> usize {
        self.values.push(value);
        self.values.len() - 1
    }
}

impl<F> Value<'_, F> {
    fn operands(&mut self) -> impl Iterator<Item = &mut usize> {
        let sum = if let Value::Sum(sum) = self { Some(sum) } else { None };
        sum.into_iter().flat_map(|Sum { products, scaled, added, subtracted, .. }| {
            let scaled = scaled.iter_mut().map(|(register, _)| register);
            products.iter_mut().flatten().chain(scaled).chain(added).chain(subtracted)
        })
    }
}

impl<F: Scalar> Sum<F> {
    fn of(register: usize) -> Self {
        Self { added: vec![register], ..Self::default() }
    }

    fn terms(&self) -> usize {
        self.products.len() + self.scaled.len() + self.added.len() + self.subtracted.len()
    }

    fn plus(mut self, other: Self) -> Self {
        self.products.extend(other.products);
        self.scaled.extend(other.scaled);
        self.added.extend(other.added);
        self.subtracted.extend(other.subtracted);
        self.constant += other.constant;
        self
    }
}
