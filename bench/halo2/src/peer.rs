//! halo2-axiom's side: KZG with SHPLONK, on a template's own gates and copies.

use ark_ff::PrimeField;
use halo2_axiom::circuit::{Layouter, SimpleFloorPlanner, Value};
use halo2_axiom::halo2curves::bn256::{Bn256, Fr, G1Affine};
use halo2_axiom::plonk::{self, Advice, Circuit, Column, ConstraintSystem, Error, Fixed, ProvingKey};
use halo2_axiom::poly::Rotation;
use halo2_axiom::poly::kzg::commitment::{KZGCommitmentScheme, ParamsKZG};
use halo2_axiom::poly::kzg::multiopen::{ProverSHPLONK, VerifierSHPLONK};
use halo2_axiom::poly::kzg::strategy::SingleStrategy;
use halo2_axiom::transcript::{Blake2bRead, Blake2bWrite, TranscriptReadBuffer, TranscriptWriterBuffer};
use rand::rngs::OsRng;
use tutti_circuit::{Row, Template, UNUSED, Witness};

/// halo2 keeps a few rows for blinding, so it proves the template without its last ones.
const BLINDING_ROWS: usize = 8;

type Scheme = KZGCommitmentScheme<Bn256>;

pub struct Keys {
    params: ParamsKZG<Bn256>,
    key: ProvingKey<G1Affine>,
    blank: Plain,
}

/// Rows of `qa·a + qb·b + qc·c + qm·a·b + qk = public`.
#[derive(Clone)]
struct Plain {
    gates: Vec<[Fr; 5]>,
    rows: Vec<Row>,
    variables: usize,
    /// `None` while the keys are made. Only then are the selectors and copies laid out.
    values: Option<Vec<Fr>>,
}

impl Keys {
    pub fn new(template: &Template<ark_bn254::Fr>, rows_log2: u32) -> Self {
        let blank = Plain {
            gates: template
                .gates
                .iter()
                .map(|gate| [gate.qa, gate.qb, gate.qc, gate.qm, gate.qk].map(convert))
                .collect(),
            rows: template.rows[..(1 << rows_log2) - BLINDING_ROWS].to_vec(),
            variables: template.variables as usize,
            values: None,
        };
        let params = ParamsKZG::setup(rows_log2, OsRng);
        let key = plonk::keygen_pk(&params, plonk::keygen_vk(&params, &blank).unwrap(), &blank).unwrap();
        Keys { params, key, blank }
    }

    /// The seconds that proving took. The proof is verified afterwards.
    pub fn prove(&self, witness: &Witness<ark_bn254::Fr>, public_inputs: &[ark_bn254::Fr]) -> f64 {
        let values = Some(witness.values.iter().copied().map(convert).collect());
        let circuits = [Plain { values, ..self.blank.clone() }];
        let public: Vec<_> = public_inputs.iter().copied().map(convert).collect();
        let (proof, seconds) = crate::timed(|| {
            let mut transcript = Blake2bWrite::init(Vec::new());
            let (params, key) = (&self.params, &self.key);
            plonk::create_proof::<Scheme, ProverSHPLONK<_>, _, _, _, _>(
                params,
                key,
                &circuits,
                &[&[&public]],
                OsRng,
                &mut transcript,
            )
            .unwrap();
            transcript.finalize()
        });
        let (strategy, mut transcript) = (SingleStrategy::new(&self.params), Blake2bRead::init(proof.as_slice()));
        let (params, key) = (&self.params, self.key.get_vk());
        plonk::verify_proof::<Scheme, VerifierSHPLONK<_>, _, _, _>(
            params,
            key,
            strategy,
            &[&[&public]],
            &mut transcript,
        )
        .unwrap();
        seconds
    }
}

impl Circuit<Fr> for Plain {
    type Config = ([Column<Advice>; 3], [Column<Fixed>; 5]);
    type FloorPlanner = SimpleFloorPlanner;
    type Params = ();

    fn without_witnesses(&self) -> Self {
        Plain { values: None, ..self.clone() }
    }

    fn configure(system: &mut ConstraintSystem<Fr>) -> Self::Config {
        if let Ok(degree) = std::env::var("HALO2_DEGREE") {
            system.set_minimum_degree(degree.parse().expect("HALO2_DEGREE is a number"));
        }
        let (wires, selectors) = ([(); 3].map(|()| system.advice_column()), [(); 5].map(|()| system.fixed_column()));
        let public = system.instance_column();
        wires.into_iter().for_each(|wire| system.enable_equality(wire));
        system.create_gate("plain", |cells| {
            let [a, b, c] = wires.map(|wire| cells.query_advice(wire, Rotation::cur()));
            let [qa, qb, qc, qm, qk] = selectors.map(|selector| cells.query_fixed(selector, Rotation::cur()));
            [(qa + qm * b.clone()) * a + qb * b + qc * c + qk - cells.query_instance(public, Rotation::cur())]
        });
        (wires, selectors)
    }

    fn synthesize(&self, (wires, selectors): Self::Config, mut layouter: impl Layouter<Fr>) -> Result<(), Error> {
        layouter.assign_region(
            || "rows",
            |mut region| {
                let mut first_cells = vec![None; if self.values.is_none() { self.variables } else { 0 }];
                for (offset, row) in self.rows.iter().enumerate() {
                    for (wire, variable) in wires.into_iter().zip(row.wires) {
                        let value =
                            self.values.as_ref().map_or(Value::unknown(), |v| Value::known(v[variable as usize]));
                        let cell = region.assign_advice(wire, offset, value).cell();
                        if self.values.is_none() && variable != UNUSED {
                            region.constrain_equal(*first_cells[variable as usize].get_or_insert(cell), cell);
                        }
                    }
                    if self.values.is_none() {
                        for (selector, value) in selectors.into_iter().zip(self.gates[row.gate as usize]) {
                            region.assign_fixed(selector, offset, value);
                        }
                    }
                }
                Ok(())
            },
        )
    }
}

fn convert(scalar: ark_bn254::Fr) -> Fr {
    Fr::from_raw(scalar.into_bigint().0)
}
