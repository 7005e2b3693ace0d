#!/usr/bin/env bash
# Runs a model in a Slurm job, with no root, and archives it as it goes:
#
#   sbatch job.sbatch RESULTS MODEL --seed N --steps N [OPTION]...
#
# The same command again goes on from RESULTS/latest, on any number of machines. RESULTS must be shared by
# them, and `halo` must be on PATH. `halo job --help` lists the options.
#SBATCH --job-name=halo
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=04:00:00
#SBATCH --no-kill
#SBATCH --dependency=singleton
#SBATCH --open-mode=append
exec halo job "$@"
