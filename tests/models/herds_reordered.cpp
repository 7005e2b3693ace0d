#define HERDS_REORDERED true
#include "herds.cpp"
