"""Turns a model's classes into one C++ file, by running its functions on descriptions of values.

Every call is inlined, and whatever is known at translation is computed then, by CPython. So functions need no
annotations, and only the operations that are written out here can reach the C++.

    values, context           what is known of a value; the state of a translation, and its errors
    constants                 the allow-list of the Python objects that a model may read
    statements, expressions   one function for each node of Python's syntax that is accepted
    paths, loops              where control flow parts and meets
    integers, arithmetic      operators
    numpy_numbers             where NumPy's numbers differ from Python's
    places, attributes        fields, and what else follows a dot
    replacements              names for a list or a record whose field has been given another
    containers                tuples, dictionaries, arrays and tables
    calls, functions,         the user's functions; Python's and halo's; those that take a generator;
      reductions, bindings    and members of the C++ API
    libraries                 integrate, images and the cell library
    code                      the statements that come of all this, with one effect each
    plain_form, lanes_form    those as C++, for one agent and for 16
    sources, cpp, model_file  the user's text; names, types and literals; and the whole file
"""
