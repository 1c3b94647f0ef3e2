"""Importing this makes py_ecc remember each product of a point and a scalar.

The scripts beside it meet the same points again and again, and checking their subgroup anew would take minutes.
"""

from py_ecc import optimized_bls12_381, optimized_bn128


def remembering(multiply):
    products = {}

    def product(point, scalar):
        key = repr(point), scalar
        if key not in products:
            products[key] = multiply(point, scalar)
        return products[key]

    return product


for group in (optimized_bn128, optimized_bls12_381):
    group.multiply = remembering(group.multiply)
